"""Times slotdb through each of its interfaces and prints Markdown tables, in milliseconds.

Start it with `run`, which builds the programs. The exit status is 1 if an answer is wrong.
"""

import argparse
import random
import resource

from cluster import Cluster
from features import measure_features
from files import measure_files
from floor import measure_floor
from load import measure_clients, measure_http
from recovery import measure_recovery


def main() -> None:
    parser = argparse.ArgumentParser(prog="run", description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="seed of the rows and the calls")
    parser.add_argument("--storage-profile", help="default: none for features and files, brief for the others")
    commands = parser.add_subparsers(dest="command", required=True)
    features = commands.add_parser("features", help="each feature through Rust, Python, Node.js, HTTP and the CLI")
    features.add_argument("names", nargs="*", type=str.lower, help="only the cases whose names start like this")
    files = commands.add_parser("files", help="import, export, backup and restore")
    files.add_argument("row_counts", nargs="*", type=int, default=[100, 500_000])
    recovery = commands.add_parser("recovery", help="range deletion and the restore of one table")
    recovery.add_argument("row_counts", nargs="*", type=int, default=[20_000, 1_000_000], help="each above 10,101")
    commands.add_parser("floor", help="the decoding of a large read by Python and Node.js alone")
    commands.add_parser("http", help="HTTP with many connections; needs wrk")
    clients = commands.add_parser("clients", help="the on-sale at peak load through Rust, Python and Node.js")
    clients.add_argument("flags", nargs="*", default=["--duration", "20"], help="flags of `bench onsale`, after --")
    arguments = parser.parse_args()

    generator = random.Random(arguments.seed)
    profile = arguments.storage_profile or ("none" if arguments.command in ["features", "files"] else "brief")
    # wrk inherits the limit, and needs a descriptor for each connection.
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    match arguments.command:
        case "files":
            measure_files(profile, generator, arguments.row_counts)
        case "recovery":
            measure_recovery(profile, generator, arguments.row_counts)
        case "floor":
            measure_floor(generator)
        case "clients":
            measure_clients(["--storage-profile", profile, *arguments.flags])
        case "features":
            with Cluster(profile) as cluster:
                measure_features(cluster, generator, arguments.names)
        case "http":
            with Cluster(profile) as cluster:
                measure_http(cluster, generator)


if __name__ == "__main__":
    main()
