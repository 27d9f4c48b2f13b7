#!/usr/bin/env python3
"""A damaged node on a wholly full disk forgets its cluster's members when it sets its data aside, so if its --join names only itself, it never comes back.

Every node's --join names the first node. That node's disk is full, and its log has a flipped bit. The cluster gives it up and it renames its data,
but it has no room for the new identity that would keep the members. Needs root for one small tmpfs. CONTROL=1 leaves 1,500 KiB free.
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
                "--join", "127.0.0.1:%d" % PORT, "--memory-limit", "512MiB", "--cache-bytes", "64MiB", *self.flags], stdout=out, stderr=out)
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
    return {"ops": [{"op": "put", "table": "t", "row": {"id": k, "v": "<%06d>" % k + base64.b64encode(os.urandom(3000)).decode()}} for k in ids]}

os.mkdir(WORK + "/n0")
need(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", WORK + "/n0"]).returncode == 0, "no tmpfs")
def finish(code: int, text: str) -> NoReturn:
    a.p.kill(); a.p.wait(); subprocess.run(["umount", a.dir]); verdict(code, text)
def free() -> int:
    s = os.statvfs(a.dir); return s.f_bavail * s.f_frsize >> 10
def fill() -> None:
    with open(a.dir + "/junk", "ab", buffering=0) as junk:
        while free() > (1500 if CONTROL else 0): junk.write(bytes(4096))
def rejoined() -> bool:
    for _ in range(15):
        time.sleep(2)
        if a.p.poll() is not None: say("exit:", a.text().splitlines()[-1]); a.start()  # as a supervisor would
        elif status(a) and a.identity()["node"] != old: return True
    return False
a, b, c = cluster(3)
table(a, [3000])
for i in range(0, 6000, 500): must(a, "POST", "/v1/txn", wide(range(i, i + 500)))
a.stop()
fill()
with open(max(glob.glob(a.dir + "/data/log/*.log")), "r+b") as log:
    log.seek(20); byte = log.read(1)[0]; log.seek(20); log.write(bytes([byte ^ 1]))
old = a.identity()["node"]
for n in b, c: n.p.send_signal(signal.SIGSTOP)  # a start may free a few blocks, which whatever fills the disk then takes
a.start(); time.sleep(0.7); fill()
for n in b, c: n.p.send_signal(signal.SIGCONT)
if rejoined(): finish(0, "the node has joined again")
say(os.listdir(a.dir), a.text().splitlines()[-1])
a.stop(); os.remove(a.dir + "/junk"); a.start()
say("once room is made, and it is restarted, it rejoins:", rejoined(), call(a, "GET", "/v1/status"))
finish(1, "the node did not come back")
