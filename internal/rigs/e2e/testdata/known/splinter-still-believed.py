"""Restores an old copy of the first node. MODE=wiped|removed|export, THEN=rolling|all|none. CONTROL=1 copies it after the growth."""
from harness import *
MODE=os.environ.get("MODE","wiped"); THEN=os.environ.get("THEN","rolling")
def cp(a,b): subprocess.run(["cp","-a","--sparse=always",a,b],check=True)
a=Node("n1",PORT,[PORT]).start(); init(a); table(a); must(a,"POST","/v1/txn",puts([1],"old")); xs=[]
if MODE=="export": xs=[Node("x",PORT+9,[PORT],["--role","export"]).start()]; need(until(lambda: whole(a,2),30),"x"); time.sleep(2)
def backup(): a.stop(); cp(a.dir,WORK+"/backup"); a.start(); need(until(lambda: serves(a),30),"a")
if not CONTROL: backup()
rest=[Node("n%d"%(i+1),PORT+i,[a.port]).start() for i in ((1,2,3) if MODE=="removed" else (1,2))]; b=rest[0]; ns=[a]+rest+xs
need(until(lambda: whole(a,len(ns)),60),"no growth"); time.sleep(2)
for n in ns: n.join=[PORT,PORT+1,PORT+2]
if CONTROL: backup()
if MODE=="wiped":
    a.kill(); shutil.rmtree(a.dir); a.start(); need(until(lambda: serves(a) and whole(b,3),60),"the new disk"); say("node 1's disk was replaced, and it is now node",ident(a)["node"])
if MODE=="removed": r=cli(b,"nodes","remove","1"); need(r.returncode==0,r.stderr); time.sleep(2); say("node 1 was removed")
say("acknowledged:",must(b,"POST","/v1/txn",puts([1,2],"new"))); time.sleep(2)
a.kill(); shutil.rmtree(a.dir); cp(WORK+"/backup",a.dir); ids=[ident(n)["node"] for n in rest]
must(b,"POST","/v1/txn",puts([3],"new")); time.sleep(3)
if MODE=="export": a.join=[PORT]; [n.stop() for n in rest+xs]
a.start()
if MODE=="export": time.sleep(6); [n.start() for n in rest+xs]
seen=[]
def watch(s):
    end=time.time()+s
    while time.time()<end:
        r=[read(n,2,timeout=2)[0] for n in ns]
        if r not in seen[-1:]: seen.append(r); say("row 2 at",[n.name for n in ns],r)
        time.sleep(.2)
watch(12); say("write of row 4 at n1:",call(a,"POST","/v1/txn",puts([4])),"; read at n2:",read(b,4)[0])
if THEN=="rolling":
    for n in rest: say("restarting",n.name); n.stop(); n.start(); watch(10)
if THEN=="all": say("restarting the others"); [n.stop() for n in rest]; [n.start() for n in rest]; watch(20)
show(ns); harmed=[n.name for n in rest if "given it up" in n.text() or "aside" in n.text() or "cannot go on" in n.text()]
for n in rest:
    for l in [l for l in n.text().splitlines() if "given it up" in l][:2]: print("   ",n.name,l)
say("ids before and after:",ids,[ident(n).get("node") for n in rest])
last=seen[-1]
if harmed:
    say("stopping the old copy for good, and restarting all others"); a.kill(); [n.kill() for n in ns]; [n.start() for n in ns[1:]]; watch(15)
    say({n.name:os.listdir(n.dir) for n in rest}); show(rest)
verdict(1 if harmed or 404 in last else 0,"sound nodes that took themselves for given up: %s; last reads of acknowledged row 2: %s"%(harmed,last))
