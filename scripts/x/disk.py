import os,time,threading,ctypes,collections
libc=ctypes.CDLL(None); libc.sync_file_range.argtypes=[ctypes.c_int,ctypes.c_long,ctypes.c_long,ctypes.c_uint]
os.chdir('/tmp'); L=[]; stop=False
fd=os.open('x.log',os.O_RDWR|os.O_CREAT); os.write(fd,bytes(32<<20)); os.fsync(fd)
def log():
    o=0
    while not stop:
        t=time.time(); os.pwrite(fd,b'x'*8192,o%(32<<20)); os.fdatasync(fd); L.append((t,time.time())); o+=8192; time.sleep(.0005)
th=threading.Thread(target=log); th.start(); P=collections.defaultdict(list); blk=os.urandom(256<<10)
def phase(n,f): time.sleep(.05); t=time.time(); f(); P[n].append((t,time.time()))
def write(n):
    f=os.open(n,os.O_RDWR|os.O_CREAT)
    for i in range(256):
        os.write(f,blk); time.sleep(.002)
        if i%2 and i>4: libc.sync_file_range(f,0,(i-3)<<18,3)
    return f
def trunc():
    f=os.open('b.sst',os.O_RDWR); os.unlink('b.sst')
    for s in range(62,-1,-2): t=time.time(); os.ftruncate(f,s<<20); time.sleep(3*(time.time()-t))
    os.close(f)
for r in range(5):
    F=[]
    phase('write',lambda:F.append(write('a.sst'))); phase('fsync',lambda:os.fdatasync(F[0])); os.close(F[0])
    f=write('b.sst'); os.fdatasync(f); os.close(f)
    phase('idle',lambda:time.sleep(.2)); phase('unlink',lambda:os.unlink('a.sst')); phase('after',lambda:time.sleep(.1)); phase('trunc',trunc)
stop=True; th.join(); os.unlink('x.log')
for n,v in P.items(): print(n,' '.join('%.0f/%.1f'%((b-a)*1e3,1e3*max([e-s for s,e in L if e>a and s<b]+[0])) for a,b in v))
