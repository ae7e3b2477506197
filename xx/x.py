import sys,os,json,subprocess as sp,statistics as st,tempfile,types,pathlib
sys.path.insert(0,'benchmarks')
B=os.path.abspath('build')
def env(v): return {('X_'+k if len(k)<8 else k):x for k,x in (w.split('=') for w in v.split() if '=' in w)}
OLD='OWN=0 HOLD=0 FOLD=99999 HOP=99999 MOST=64 NAP=0 NOSPIN=0'
def sweep(r,n,v,b,e,f=2):
    try:
        o=sp.run(f'{B}/bin/latecomer run -n {r} --emulate-nodes {n} -- {B}/bin/latecomer bench --buffers private --sweep -b {b} -e {e} -f {f} -n 100 -w 50 --json',shell=True,env={**os.environ,**env(v)},capture_output=True,text=True).stdout
        o=[json.loads(l) for l in o.splitlines() if l[:1]=='{'][-1]; assert o['wrong']==0
        return [x['p50_tail_us'] for x in o['rows']]
    except Exception as x: print('FAIL',v,repr(x)); return [1e5]*9
def table(r,n,vs,b,e,reps,f=2):
    t=[[sweep(r,n,v,b,e,f) for v in vs] for _ in range(reps)]
    print(r,n)
    for v,runs in zip(vs,zip(*t)): print(('old' if v==OLD else v[-9:]),*(f'{st.median(x):.0f}' for x in zip(*runs)),flush=True)
def progs(nodes,names,vs,reps):
    import programs as P
    o=types.SimpleNamespace(build=pathlib.Path(B),ranks=16)
    for p in P.PROGRAMS:
        if p.name not in names: continue
        with tempfile.TemporaryDirectory() as d:
            pathlib.Path(d,'input').write_text(p.make_input(p.source)); sp.run(p.prepare,shell=True,cwd=d,capture_output=True)
            t={v:[] for v in vs}
            for v in vs*reps:
                os.environ.update(env(v)); t[v].append(P.run(o,p,d,nodes,v!='plain',())[0])
                for k in env(v): del os.environ[k]
            for v in vs: print(p.name,nodes,'old' if v==OLD else v[:9],*(f'{x:.2f}' for x in t[v]),flush=True)
n=int(sys.argv[1]); Y='YIELD=500 SLEEP=500'
V=[OLD,'new','OWN=0','OWN=512','HOLD=0','FOLD=9999','CACHED=1','HOP=7','HOP=40','LATECOMER_DISABLE=butterfly',Y]
if n==0:
    for r,k in (32,4),(16,4),(32,8): table(r,k,V,'8K','512K',3)
if n==1:
    for r,k in (8,8),(16,2),(12,6): table(r,k,V,'8K','512K',2)
if n==2: progs(4,'lammps-rigid gromacs-water cp2k-water',['plain',OLD,'new',Y],3)
if n==3: progs(1,'gromacs-water cp2k-water',['plain','new',Y],4)
if n==4:
    for r,k in (16,4),(8,8): table(r,k,['new','DGRAM=9000',Y],'16','4K',3,4)
if n==5:
    os.system('mpicc.openmpi -O2 xx/gap.c -o /tmp/gap')
    for k,vs in (1,['plain','new',Y]),(4,['plain',OLD,'NAP=0 NOSPIN=0','NAP=0','new',Y]*2):
        for v in vs:
            o=sp.run(f'OMPI_MCA_btl_tcp_if_include=lo {B}/bin/latecomer run -n 16 --emulate-nodes {k} -- env LD_PRELOAD={"" if v=="plain" else B+"/lib/liblatecomer-openmpi.so"} /tmp/gap | sed -E "s#[0-9]+/[0-9]+: ##g"',shell=True,env={**os.environ,**env(v)},capture_output=True,text=True)
            print(k,v[:8],o.stdout.strip())
