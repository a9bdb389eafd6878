//! A token is not sent in clear text. `connect_lazily` performs no I/O, so these addresses are only parsed.

use slotdb::{ConnectOptions, Database, Error};

#[test]
fn a_token_without_tls_is_refused_unless_every_address_is_loopback() {
    let options = || ConnectOptions { token: Some("secret".to_owned()), ..Default::default() };
    for address in ["192.0.2.1:1", "[2001:db8::1]:1", "db.invalid:1", "localhost.invalid:1", "127.0.0.1.invalid:1"] {
        let result = Database::connect_lazily(["127.0.0.1:1", address], options());
        let Err(Error::InvalidInput(error)) = result else { panic!("{address} gave {result:?}") };
        assert!(error.0.contains(address) && error.0.contains("CA certificate") && !error.0.contains("secret"));
        Database::connect_lazily([address], ConnectOptions::default()).unwrap();
    }
    Database::connect_lazily(["127.0.0.2:1", "[::1]:1", "[::ffff:127.0.0.1]:1", "localhost:1"], options()).unwrap();
}
