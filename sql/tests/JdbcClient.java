import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.sql.Connection;
import java.sql.Date;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;

/** Runs each line of its input through the PostgreSQL driver, and prints the column "price" or the error. A parameter is a date. */
public class JdbcClient {
    public static void main(String[] arguments) throws Exception {
        try (Connection connection = DriverManager.getConnection(arguments[0])) {
            BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
            for (String line; (line = input.readLine()) != null; ) {
                try {
                    System.out.println(runLine(connection, line));
                } catch (SQLException error) {
                    System.out.println("error " + error.getSQLState());
                }
            }
        }
    }

    private static String runLine(Connection connection, String line) throws SQLException {
        switch (line) {
            case "setAutoCommit" -> connection.setAutoCommit(false);
            case "setTransactionIsolation" -> connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            case "getTransactionIsolation" -> {
                return String.valueOf(connection.getTransactionIsolation());
            }
            case "commit" -> connection.commit();
            default -> {
                try (PreparedStatement statement = connection.prepareStatement(line)) {
                    if (line.contains("?")) {
                        statement.setDate(1, Date.valueOf("2027-01-07"));
                    }
                    if (statement.execute()) {
                        ResultSet rows = statement.getResultSet();
                        rows.next();
                        return rows.getString("price");
                    }
                }
            }
        }
        return "done";
    }
}
