"""Restores an old copy of the first node after a change of address. MODE=moved|lonemoved|renamed-late. CONTROL=1 copies it after the growth."""
from harness import *
MODE=os.environ.get("MODE","moved")
def cp(a,b): subprocess.run(["cp","-a","--sparse=always",a,b],check=True)
a=Node("n1",PORT,[PORT]).start(); init(a); table(a); must(a,"POST","/v1/txn",puts([1],"old"))
def backup(): a.stop(); cp(a.dir,WORK+"/backup"); a.start(); need(until(lambda: serves(a),30),"a")
if not CONTROL: backup()
if MODE=="lonemoved": a.stop(); a.port+=10; a.join=[a.port]; a.start(); need(until(lambda: serves(a),30),"a")
rest=[Node("n%d"%(i+1),PORT+i,[a.port]).start() for i in (1,2)]; b=rest[0]; ns=[a]+rest
need(until(lambda: whole(a,3),60),"no growth"); time.sleep(2)
if CONTROL: backup()
if MODE=="moved":
    for n in ns: n.stop(); n.port+=10
    for n in ns: n.join=[m.port for m in ns]; n.start()
if MODE in("renamed","renamed-late"): a.stop(); a.port+=10; a.join=[a.port]; a.start()
need(until(lambda: all(serves(n) for n in ns),30),"the move")
say("acknowledged:",must(a,"POST","/v1/txn",puts([1,2],"new"))); time.sleep(2)
if MODE=="lonemoved": a.join=[m.port for m in ns]
a.kill(); shutil.rmtree(a.dir); cp(WORK+"/backup",a.dir)
if MODE.endswith("late"): [n.stop() for n in rest]
else: must(b,"POST","/v1/txn",puts([3],"new")); time.sleep(3)
a.start()
if MODE.endswith("late"): time.sleep(6); [n.start() for n in rest]
seen=[]; end=time.time()+25
while time.time()<end:
    r=[read(n,2,timeout=2)[0] for n in ns]
    if r not in seen[-1:]: seen.append(r); say("row 2 at nodes 1 to 3:",r)
    time.sleep(.2)
say("write of row 4 at node 1:",call(a,"POST","/v1/txn",puts([4])),"; read at node 2:",read(b,4)[0]); show(ns)
verdict(1,"node 1 still answers 404 for acknowledged row 2") if seen[-1][0]==404 else verdict(0,"node 1 ends with %d"%seen[-1][0])
