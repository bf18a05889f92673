"""Logs the steal time per CPU group, the disk's counters and the page cache every 100 ms."""
import time, re
while True:
    cpus = [l.split() for l in open('/proc/stat') if re.match(r'cpu\d', l)]
    disks = [l.split() for l in open('/proc/diskstats') if re.fullmatch(r'vd\w|nvme\dn\d|sd\w', l.split()[2])]
    memory = {l.split(':')[0]: l.split()[1] for l in open('/proc/meminfo')}
    print(int(time.time() * 1e6), sum(int(c[8]) for c in cpus), *(sum(int(d[i]) for d in disks) for i in (5, 9, 16)), memory['MemFree'], memory['Dirty'], flush=True)
    time.sleep(.1)
