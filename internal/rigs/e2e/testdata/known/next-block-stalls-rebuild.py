#!/usr/bin/env python3
"""A range is never rebuilt although one of its two remaining copies has no bad block, if that node has one in the block that follows the range.

A snapshot's scan reads the next block of each file to learn that the range has ended. So both nodes' snapshots are held, and they pass
the range back and forth every 15 s for good. One node has a flipped bit in the first range, and another in the first row of the second.
Each row has a block to itself. The third node gets a new disk. CONTROL=1 flips the second range's second row.
"""
import base64, collections, glob, http.client, json, os, shutil, signal, subprocess, sys, tempfile, time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NoReturn

BIN = os.environ.get("TIDEMARK_BIN", "")
PORT = int(os.environ.get("PORT", "18000"))
CONTROL = os.environ.get("CONTROL") == "1"
WORK = tempfile.mkdtemp(prefix="tidemark-")
T0, KEY = time.time(), ""
CHILDREN: list["subprocess.Popen[bytes]"] = []
with open(WORK + "/secret", "w") as f: f.write(os.urandom(24).hex())

def say(*a: object) -> None: print("[%5.1f]" % (time.time() - T0), *a, flush=True)
def verdict(code: int, text: str) -> NoReturn:
    for p in CHILDREN: p.kill()
    for p in CHILDREN: p.wait()
    shutil.rmtree(WORK, ignore_errors=True)
    print(["HOLDS", "BUG", "COULD NOT RUN"][code] + ": " + text, flush=True); os._exit(code)
def crashed(kind: Any, value: Any, tb: Any) -> None:
    sys.__excepthook__(kind, value, tb); verdict(2, repr(value))
sys.excepthook = crashed
signal.signal(signal.SIGTERM, lambda *_: verdict(2, "stopped"))
def need(v: Any, what: str) -> Any:
    if not v: verdict(2, what)
    return v
need(BIN, "set TIDEMARK_BIN")

class Node:
    p: "subprocess.Popen[bytes]"
    def __init__(self, i: int, *flags: str, bin: str = BIN) -> None:
        self.port, self.dir, self.flags, self.bin = PORT + i, "%s/n%d" % (WORK, i), list(flags), bin
    def start(self) -> "Node":
        with open(self.dir + ".out", "ab") as out:
            self.p = subprocess.Popen([self.bin, "node", "--dir", self.dir, "--listen", "127.0.0.1:%d" % self.port, "--secret-file", WORK + "/secret",
                "--join", ",".join("127.0.0.1:%d" % (PORT + i) for i in range(3)), "--memory-limit", "512MiB", "--cache-bytes", "64MiB", *self.flags], stdout=out, stderr=out)
        CHILDREN.append(self.p)
        return self
    def stop(self) -> None: self.p.terminate(); self.p.wait(30)
    def text(self) -> str: return open(self.dir + ".out", errors="replace").read()
    def identity(self) -> Any: return json.load(open(self.dir + "/data/identity.json"))

def call(node: Node, method: str, path: str, body: object = None, timeout: float = 15) -> tuple[int, Any]:
    c = http.client.HTTPConnection("127.0.0.1", node.port, timeout=timeout)
    try:
        c.request(method, path, None if body is None else json.dumps(body), {"Authorization": "Bearer " + KEY} if KEY else {})
        r = c.getresponse(); data = r.read()
        try: return r.status, json.loads(data)
        except ValueError: return r.status, data
    except (OSError, http.client.HTTPException) as e: return 0, repr(e)
    finally: c.close()
def until(f: Callable[[], Any], seconds: float) -> Any:
    end = time.time() + seconds
    while not (v := f()) and time.time() < end: time.sleep(0.2)
    return v
def must(node: Node, method: str, path: str, body: object = None) -> Any:
    end = time.time() + 60
    while not 200 <= (r := call(node, method, path, body, 30))[0] < 300:
        need(time.time() < end, "%s %s: %s" % (method, path, r)); time.sleep(0.2)
    return r[1]
def status(node: Node) -> Any:
    code, s = call(node, "GET", "/v1/status", timeout=5)
    return s if code == 200 else None
def whole(node: Node, count: int) -> bool:
    s = status(node)
    return bool(s and s["under_replicated"] == 0 and len(s["nodes"]) == count and all(n["state"] == "up" for n in s["nodes"]))
def cluster(count: int, *flags: str, bin: str = BIN) -> list[Node]:
    global KEY
    nodes = [Node(i, *flags, bin=bin).start() for i in range(count)]
    KEY = must(nodes[0], "POST", "/v1/init")["key"]
    need(until(lambda: whole(nodes[0], count), 60), "the cluster did not form")
    return nodes
def table(node: Node, splits: Iterable[int]) -> None:
    must(node, "POST", "/v1/tables", {"name": "t", "primary_key": ["id"], "columns": [{"name": "id", "type": "int64"}, {"name": "v", "type": "string"}]})
    must(node, "POST", "/v1/tables/t/split", {"keys": [{"id": k} for k in splits]})
def puts(ids: Iterable[int], v: str) -> object: return {"ops": [{"op": "put", "table": "t", "row": {"id": i, "v": v}} for i in ids]}
def each(f: Callable[[Any], Any], items: Iterable[Any]) -> list[Any]:
    with ThreadPoolExecutor(32) as pool: return list(pool.map(f, items))
def wide(ids: Iterable[int]) -> object:
    return {"ops": [{"op": "put", "table": "t", "row": {"id": k, "v": "<%06d>" % k + base64.b64encode(os.urandom(9000)).decode()}} for k in ids]}
def flip(node: Node, rows: Iterable[int]) -> None:
    """Flips one bit in the first of some rows that the store's files have."""
    for k in rows:
        for path in sorted(glob.glob(node.dir + "/data/store/*.sst"), reverse=True):
            with open(path, "r+b") as f:
                data = f.read(); at = data.find(b"<%06d>" % k)
                if at >= 0: f.seek(at + 100); f.write(bytes([data[at + 100] ^ 1])); return say("flipped a bit of row", k, "on", node.port)
    verdict(2, "no such row in the files")
def damaged(node: Node) -> bool: return os.path.exists(node.dir + "/data/bad-block")
def noticed(node: Node) -> bool: return "checksum mismatch" in node.text()

a, b, c = nodes = cluster(3, "--split-bytes", "1GiB")
table(a, [1000])
for first in 0, 1500: must(a, "POST", "/v1/txn", wide(range(first, first + 100)))
for pause in 4, 2:  # until no compaction is due
    for n in nodes: n.stop()
    for n in nodes: n.start()
    time.sleep(pause)
for n in nodes: n.stop()
flip(b, [50]); flip(c, [1501 if CONTROL else 1500])
shutil.rmtree(a.dir)
for n in nodes: n.start()
if until(lambda: whole(a, 3), 75): verdict(0, "the cluster is whole again")
for n in b, c: say(n.port, [line[-110:] for line in n.text().splitlines() if "checksum mismatch" in line])
s = need(status(a), "the new node did not join: " + a.text()[-400:])
verdict(1, "after 75 s, %d ranges are still under-replicated" % s["under_replicated"])
