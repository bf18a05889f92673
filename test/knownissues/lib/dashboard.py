"""The dashboard's text, as Chromium renders it, and the traffic and faults behind it."""

import contextlib
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator

from lib.cluster import Cluster, Node

PRINT_PAGE_TEXT = """
import { chromium } from "playwright-core";
const [executablePath, url] = process.argv.slice(1);
const browser = await chromium.launch({ executablePath });
const page = await browser.newPage();
await page.goto(url);
await page.getByText("Gateways", { exact: true }).waitFor();
await page.waitForTimeout(8000);
console.log(await page.innerText("body"));
await browser.close();
"""


def read_page_text(cluster: Cluster) -> str:
    """Return the text once the page has been open for 8 s, with single spaces between its words."""
    url = f"http://{cluster.gateways[0]['admin_address']}/dashboard/"
    command = ["node", "--input-type=module", "--eval", PRINT_PAGE_TEXT, shutil.which("chromium") or "chromium", url]
    return " ".join(subprocess.check_output(command, cwd="internal/dashboard", text=True).split())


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
