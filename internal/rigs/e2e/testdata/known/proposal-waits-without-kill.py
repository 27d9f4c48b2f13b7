"""Starts five of seven nodes, four of them at new addresses. CONTROL=1 starts the unmoved one first."""
from harness import *
ns=cluster(7); table(ns[0]); must(ns[0],"POST","/v1/txn",puts([1])); time.sleep(3)
[n.kill() for n in ns]; mv=ns[:4]
for n in mv: n.port+=10
for n in ns: n.join=[m.port for m in mv]
if CONTROL: ns[4].start(); time.sleep(1)
[n.start() for n in mv]; time.sleep(1.5)
if not CONTROL: ns[4].start()
up=lambda: all('"msg":"started"' in n.text().split('"msg":"started"',1)[1] for n in ns[:5])
ok=until(up,25); show(ns[:5])
if not ok: ns[5].start(); say("with a sixth:",until(up,20))
verdict(0 if ok else 1,"five of seven started: %s"%ok)
