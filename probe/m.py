#!/usr/bin/env python3
# m.py LABEL BINARY [fill] [trace=AT] [env=K=V] -- BENCH ARGS
import sys,os,subprocess as sp,time,json,re,urllib.request,threading,tempfile,shutil,mmap,collections as C
i=sys.argv.index('--'); label,binary,*opts=sys.argv[1:i]; args=sys.argv[i+1:]
G=os.environ.get('G','../candidate/bin/strake'); base=os.environ.get('BASE','.')
st=os.stat(base).st_dev; dev='/sys/dev/block/%d:%d/stat'%(os.major(st),os.minor(st))
def ds():
    v=list(map(int,open(dev).read().split())); c=list(map(int,open('/proc/stat').readline().split()[1:9]))
    return dict(w=v[4],wb=v[6]*512,wt=v[7],r=v[0],rb=v[2]*512,fl=v[15],dc=v[11],steal=c[7],cpu=sum(c),t=time.time())
env=dict(os.environ); env.update(o[4:].replace('=none','=').split('=',1) for o in opts if o.startswith('env='))
D=tempfile.mkdtemp(dir=base)
up=sp.Popen([binary,'up','--dir',D,'--racks','3','--nodes-per-rack','1','--memory',os.environ.get('MEM','8GiB')],stdout=sp.DEVNULL,stderr=sp.DEVNULL,env=env)
def cost(c):
    if 'SLOWPID' in os.environ: open(os.environ['COSTFILE'],'w').write(c.replace('_',' ')); os.kill(int(os.environ['SLOWPID']),10)
cost('0 0')
def fill():
    buf=mmap.mmap(-1,4<<20); buf.write(os.urandom(4<<20)); t0=time.time(); n=0; slow=0
    fd=os.open(D+'/fill',os.O_WRONLY|os.O_CREAT|os.O_DIRECT)
    while time.time()-t0<14 and slow<3:
        t=time.time()
        for _ in range(32): os.write(fd,buf)
        n+=1; slow=slow+1 if 128/(time.time()-t)<600 else 0
    os.close(fd); return 'fill %dGB %.0fs slow=%d'%(n/8,time.time()-t0,slow)
try:
    note=fill() if 'fill' in opts else ''
    while not os.path.exists(D+'/cluster.json') and up.poll() is None: time.sleep(.1)
    nodes=[n for n in json.load(open(D+'/cluster.json'))['nodes'] if 'extent' in n['roles']]
    def met():
        m=C.Counter(ds())
        for n in nodes:
            a=n['admin']; a=a if '://' in a else 'http://'+a
            for l in urllib.request.urlopen(a.rstrip('/')+'/metrics').read().decode().splitlines():
                if l.startswith('strake_extent_'):
                    k,v=l.rsplit(' ',1); m[k[14:].replace('_total','').replace('_bytes','')]+=float(v)
        return m
    b=sp.Popen([G,'bench',*args,'--dir',D],stdout=sp.PIPE,stderr=sp.STDOUT,text=True)
    out=[];secs=[];first=last=None;perf=None;at=[int(o[6:]) for o in opts if o.startswith('trace=')]
    for l in b.stdout:
        out.append(l); m=re.match(r'\s*(\d+) s\s+(\d+) requests/s\s+p50\s+(\S+)\s+p99\s+(\S+)',l)
        if l.startswith('wrote') and 'messages' in l or m and not secs: cost(os.environ.get('COST','0 0'))
        if m:
            secs.append((int(m[2]),float(m[3]),float(m[4]),ds())); last=met(); first=first or last
            if at and int(m[1])==at[0]:
                perf=sp.Popen('perf record -q -m 4096 -a -o /dev/shm/p%d -e block:block_rq_issue -e block:block_rq_complete -e ext4:ext4_sync_file_enter sleep 2'%os.getpid(),shell=True,stdout=sp.DEVNULL,stderr=sp.DEVNULL)
    b.wait()
    print('##',label,note)
    if len(secs)>1:
        n=max(1,sum(s[0] for s in secs[1:])); T=last['t']-first['t']; d=lambda k:last[k]-first[k]
        fw=' '.join('%s %.0f'%(k.split('"')[1][:5],d(k)/n) for k in last if k.startswith('file_written') and d(k)>n)
        print('B/req dev %.0f rd %.0f jr %.0f pad %.0f zero %.0f spill %.0f fpad %.0f %s |/s w %.0f fl %.0f rd %.0f js %.0f (%.2fms) fs %.0f steal %.1f%%'%(d('wb')/n,d('rb')/n,(d('journal_written')-d('journal_padding'))/n,d('journal_padding')/n,d('journal_zeroed')/n,d('spilled')/n,d('file_padding')/n,fw,d('w')/T,d('fl')/T,d('r')/T,d('journal_syncs')/T,1e3*d('journal_sync_seconds_sum')/max(1,d('journal_syncs')),d('file_syncs')/T,100*d('steal')/d('cpu')))
        if 'secs' in opts:
            k=max(1,len(secs)//12); print('MB/s:wms:p50:p99',' '.join('%.0f:%.1f:%.0f:%.0f'%((z[3]['wb']-a[3]['wb'])/1e6/(z[3]['t']-a[3]['t']),(z[3]['wt']-a[3]['wt'])/max(1,z[3]['w']-a[3]['w']),z[1],max(s[2] for s in secs[j+1:j+k+1])) for j in range(0,len(secs)-k,k) for a,z in [(secs[j],secs[j+k])]))
    r=[]
    for l in out:
        m=re.match(r'\s*(row reads|row writes|queue calls|blob puts|blob gets|batches)\s+\d+\s+(\S+)\s+(\S+)',l)
        if m: r.append('%s %s/%s'%(''.join(w[0] for w in m[1].split()),m[2],m[3]))
        m=re.match(r'servers: (\S+) µs.*, (\d+) MB/s',l)
        if m: r.append('%sus %sMB/s'%(m[1],m[2]))
    print(' '.join(r),re.sub(r"worst second.*?ms, |requests|within targets",'',out[-1].strip())[:200])
    if perf:
        perf.wait(); f='/dev/shm/p%d'%os.getpid(); ev=sp.run('perf script -F time,event,trace -i '+f,shell=True,capture_output=True,text=True).stdout; os.remove(f)
        me='%d,%d'%(os.major(st),os.minor(st)); iss=[];ino=C.Counter();comp=[]
        for l in ev.splitlines():
            p=l.split()
            if me not in l: continue
            if 'sync_file' in p[1]: ino[p[5]]+=1
            elif 'issue' in p[1]: iss.append((float(p[0][:-1]),p[3],int(p[4]),p[6]))
            else: comp.append(float(p[0][:-1]))
        T=iss[-1][0]-iss[0][0]; rep=C.Counter(x[3] for x in iss if x[2]==4096); cl=C.defaultdict(lambda:[0,0])
        for t,rw,by,sec in iss:
            k='flush' if by==0 else 'rd' if 'R' in rw else 'disc' if 'D' in rw else 'meta' if by==4096 and (rep[sec]>2 or 'M' in rw) else '<16K' if by<16384 else '<64K' if by<65536 else '<256K' if by<262144 else 'big'
            cl[k][0]+=1; cl[k][1]+=by
        print('trace/s',' '.join('%s %.0f(%.0fMB)'%(k,v[0]/T,v[1]/T/1e6) for k,v in sorted(cl.items())),'metablocks',sum(1 for v in rep.values() if v>2),'irqs/s %.0f'%(sum(1 for a,z in zip(comp,comp[1:]) if z-a>25e-6)/T),'syncs by file',[v for _,v in ino.most_common(45)][::3],len(ino))
finally:
    cost('0 0'); up.terminate(); up.wait(); shutil.rmtree(D)
