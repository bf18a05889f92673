set -e; mkdir internal/xs; cp scripts/x/xs/xs.go.txt internal/xs/xs.go; python3 -B scripts/x/p3.py; sed -i '/CachedPrefixes:/d' internal/bench/workload/namespace.go; scripts/build-executables "$1"
