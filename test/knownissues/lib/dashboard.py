"""The dashboard's text, as Chromium renders it, and the traffic and faults behind it."""

import contextlib
import re
import signal
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator

from lib.cluster import Cluster, Node, require

RENDER_TIMEOUT_MS = 8000


def read_page_text(cluster: Cluster) -> str:
    url = f"http://{cluster.gateways[0]['admin_address']}/dashboard/"
    command = ["chromium", "--headless", "--no-sandbox", "--no-proxy-server", "--disable-background-networking"]
    command += ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", f"--timeout={RENDER_TIMEOUT_MS}"]
    command += [f"--user-data-dir={cluster.directory / 'chromium'}", "--dump-dom", url]
    page = subprocess.run(command, capture_output=True, text=True, check=True, timeout=90).stdout
    text = " ".join(re.sub(r"<[^>]*>", " ", page).split())
    require("refused in 10 s" in text, f"the page has no totals: {text[:200]!r}")
    return text


@contextlib.contextmanager
def repeat_in_background(iterate: Callable[[], object]) -> Iterator[None]:
    stopped = threading.Event()

    def run_loop() -> None:
        while not stopped.is_set():
            iterate()

    thread = threading.Thread(target=run_loop)
    thread.start()
    try:
        yield
    finally:
        stopped.set()
        thread.join()


@contextlib.contextmanager
def send_gets(cluster: Cluster, path: str) -> Iterator[Counter[int]]:
    """Send up to 40 gets a second, and count their statuses."""
    statuses: Counter[int] = Counter()

    def send_get() -> None:
        statuses[cluster.send("GET", path, headers={"Kvgate-Tenant": "web"}, timeout_s=10).status] += 1
        time.sleep(0.025)

    with repeat_in_background(send_get):
        yield statuses


def pause_nodes(cluster: Cluster, nodes: list[Node], pause_s: float, run_s: float) -> None:
    for signal_number, duration_s in (signal.SIGSTOP, pause_s), (signal.SIGCONT, run_s):
        for node in nodes:
            cluster.signal_node(node, signal_number)
        time.sleep(duration_s)
