# rounds of k appends of 90 KB to k files, three writers; and a journal beside them
import os,time,threading as th,ctypes,mmap,tempfile,shutil
from concurrent.futures import ThreadPoolExecutor as P
libc=ctypes.CDLL(None); L=ctypes.c_long
base=os.environ.get('BASE','.');D=tempfile.mkdtemp(dir=base); st=os.stat(base).st_dev; dev='/sys/dev/block/%d:%d/stat'%(os.major(st),os.minor(st))
ds=lambda:list(map(int,open(dev).read().split()))
data=os.urandom(90000); cnt=0
def run(mode,k,alloc):
    global cnt; cnt+=1; n=[0]; end=time.time()+float(os.environ.get('T',.5))
    def node(j):
        fs=[os.open('%s/%d-%d-%d'%(D,cnt,j,i),os.O_WRONLY|os.O_CREAT) for i in range(k)]; p=P(k); off=0
        if alloc: [libc.fallocate(f,1,L(0),L(32<<20)) for f in fs]
        while time.time()<end:
            for f in fs: os.write(f,data)
            if mode=='both':
                for f in fs: libc.sync_file_range(f,L(0),L(0),2)
                for f in fs: libc.sync_file_range(f,L(0),L(0),7)
            if mode=='nosync':
                for f in fs: libc.sync_file_range(f,L(0),L(0),7)
            elif mode=='serial': [os.fdatasync(f) for f in fs]
            else: list(p.map(os.fdatasync,fs))
            n[0]+=k
        [os.close(f) for f in fs]
    a=ds();t=time.time(); ts=[th.Thread(target=node,args=(j,)) for j in range(3)]; [x.start() for x in ts]; [x.join() for x in ts]; z=ds();t=time.time()-t
    return '%s%d%s %.0fus w%.2f f%.2f'%(mode,k,'A'*alloc,t/n[0]*1e6,(z[4]-a[4]-(z[15]-a[15])*0)/n[0],(z[15]-a[15])/n[0])
def all_(): print(' | '.join(run(*c) for c in [('serial',4,0),('par',4,0),('both',4,0),('both',4,1),('both',8,1),('nosync',4,1)]))
all_()
buf=mmap.mmap(-1,4<<20); buf.write(os.urandom(4<<20)); fd=os.open(D+'/fill',os.O_WRONLY|os.O_CREAT|os.O_DIRECT)
def fill(limit):
    t0=time.time();slow=0
    while time.time()-t0<limit and slow<3:
        t=time.time()
        for _ in range(32): os.write(fd,buf)
        r=128/(time.time()-t); slow=slow+1 if r<600 else 0
    print('fill %.0fs %.0f MB/s'%(time.time()-t0,r))
if 'T' not in os.environ:
  for l in (15,3,3): fill(l); all_()
shutil.rmtree(D)
