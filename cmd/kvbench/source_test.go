package main

import "testing"

const shortSourceScenario = `
extends: burst
warmup: 0s
duration: 250ms
clients: 2
tenants: 1
action_timeout: 30s
cluster: {gateways: 1, shards: 3, cpus: {storage: 0, gateways: 0}}
workload: {users: 2, shared: {keys: 0}, get_mix: {shared: 0}}
burst:
  capacity: 10
  max_settle_time: 0s
  baseline_duration: 250ms
  duration: 500ms
  slowdown: {gateway_fraction: 0}
  source: {clients: 2, own_tenant: true, own_process: true, client_kind: http, workload: small-batch, rate: 200}
`

func TestSourceProcessReportsItsActions(t *testing.T) {
	skipWithoutProcesses(t)
	t.Parallel()
	fields := runForReport(t, shortSourceScenario)
	added := fields["tenants"].([]any)[1].(map[string]any)
	if offeredCount, _ := added["burst_offered_actions"].(float64); offeredCount < 50 || fields["offered_actions"].(float64) < offeredCount || added["burst_success_ratio"] == 0.0 {
		t.Errorf("added traffic=%v and offered_actions=%v, expected about 100 actions in both, and successful ones", added, fields["offered_actions"])
	}
}
