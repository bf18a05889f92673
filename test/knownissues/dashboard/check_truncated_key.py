"""The dashboard must show a long Japanese hot key as text. --control aligns its characters with the cut at 96 bytes."""

import time

from lib.cluster import IS_CONTROL, Cluster, build_key_path, require, run_check
from lib.dashboard import read_page_text, send_gets

PREFIX = "users:" if IS_CONTROL else "user:"


def check() -> tuple[bool, str]:
    with Cluster(3, 1, ("--sidecars", "0")) as cluster, send_gets(cluster, build_key_path(PREFIX + "\u8a9e" * 40)):
        time.sleep(5)
        text = read_page_text(cluster)
    require(PREFIX in text, "the page lists no hot key")
    key = next(word for word in text.split() if PREFIX in word)
    return "\\x" in key, f"the page shows the key as {key}"


run_check(check)
