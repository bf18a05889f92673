package main

import "testing"

// The limits are wide, because eight cycles of under a second say nothing about growth or speed.
const shortSoakScenario = `
extends: soak
rate: 50
warmup: 0s
duration: 1s
interval: 200ms
action_timeout: 60s
scale: {rate_cpus: 0, users_cpus: 0}
cluster: {gateways: 2, shards: 6}
clients: 2
workload: {extends: chat, users: 5, action: {gets: 10, writes: 3}, shared: {keys: 100}}
faults: {kinds: [gateway-kill], max_hold: 0s, service_timeout: 2m, replication_timeout: 2m}
soak:
  burst_load: 2
  burst_duration: 100ms
  settle: 0s
  limits: {rss_mib: {slack: 10000}, goroutines: {slack: 10000}, connections: {slack: 10000}, action_p99_ms: {slack: 60000}}
`

func TestSoakSamplesEveryProcessAndRestartsOnlySome(t *testing.T) {
	skipWithoutProcesses(t)
	t.Parallel()
	fields := runForReport(t, shortSoakScenario)
	cycles, pidsByName := fields["cycles"].([]any), map[any]map[any]bool{}
	for _, cycle := range cycles {
		for _, element := range cycle.(map[string]any)["processes"].([]any) {
			process := element.(map[string]any)
			if process["rss_mib"] == 0.0 || process["goroutines"] == 0.0 || process["connections"] == 0.0 || process["role"] == "storage" && process["raft_log_mib"] == nil {
				t.Errorf("process=%v lacks a value", process)
			}
			if pidsByName[process["name"]] == nil {
				pidsByName[process["name"]] = map[any]bool{}
			}
			pidsByName[process["name"]][process["pid"]] = true
		}
	}
	if len(cycles) < 8 || len(pidsByName["gateway-0"]) != 1 || len(pidsByName["gateway-1"]) != len(cycles) {
		t.Errorf("cycle_count=%d, pids=%v, expected at least 8, and a restart of gateway-1 alone in each", len(cycles), pidsByName)
	}
}
