"""Packet loss between the nodes of a cluster, in a private network namespace. Needs root, unshare, ip and nft."""

import os
import subprocess
import sys

from lib.cluster import Cluster, Node, fetch_status, wait_until


def enter_network_namespace() -> None:
    """Run this script again in a new network namespace, so that its firewall rules affect no other process."""
    if not os.environ.get("IN_PRIVATE_NETWORK"):
        os.environ["IN_PRIVATE_NETWORK"] = "1"
        os.execvp("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def add_chain(name: str, hook: str, rules: list[str]) -> None:
    chain = "\n".join([f"chain {name} {{ type filter hook {hook} priority 0;", *rules, "}"])
    subprocess.run(["nft", "-f", "-"], input=f"table inet faults {{\n{chain}\n}}", text=True, check=True)


def mark_connections(cluster: Cluster) -> None:
    """Restart each node with its port as its group ID, which marks the connections that it opens."""
    for node in cluster.nodes:
        cluster.kill_node(node)
        node["group"] = int(node["address"].rsplit(":", 1)[1])
    groups = [node["group"] for node in cluster.nodes]
    add_chain("mark_sources", "output", [f"ct state new meta skgid {group} ct mark set {group}" for group in groups])
    for node in cluster.nodes:
        cluster.start_node(node)
    cluster.wait_until_replicated()
    first_node = cluster.storage_nodes[0]
    wait_until(lambda: all(node["leader_count"] for node in fetch_status(first_node)["nodes"]), 60, "balanced leaders")


def drop_packets(pairs: list[tuple[Node, Node]], loss_percent: int = 100) -> None:
    """Drop packets, in both directions, of the connections that the first node of each pair opens to the second."""
    chance = f"numgen random mod 100 < {loss_percent}" if loss_percent < 100 else ""
    rules = [
        f"meta l4proto tcp ct mark {source['group']} ct original proto-dst {target['group']} {chance} drop"
        for source, target in pairs
    ]
    add_chain("drop_packets", "input", rules)
