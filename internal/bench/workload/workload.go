// Package workload generates user actions from a Spec and passes every call through the checker.
//
// An action's keys, operations and sizes depend only on its Action value, so a seed reproduces
// the traffic. Once its buffers have grown, an Actor allocates nothing per call.
package workload

import (
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/kiwave/kvgate/internal/bench/check"
)

// Workload is a key space and what is known about its contents. It is safe for concurrent use.
type Workload struct {
	spec       Spec
	seed       uint64
	tables     [tableCount]table
	gets       mix
	writes     mix
	sharedKeys distribution
	tenants    distribution
	checker    *check.Checker
	origin     time.Time
	part       Part
}

// Part is one of Count workloads that run in different processes. Each has users of its own, and
// all read and write the same shared keys and flags.
type Part struct {
	Index, Count int
	// MaxSharedReadCount, if above 0, records the calls of shared keys and flags for TakeSharedCalls. Several parts need that.
	MaxSharedReadCount int
	// ClientCount, if above 0, is the number of the part's clients, whose tenants are those of Spec.ListClientTenants.
	ClientCount int
	// AcceptPartition, if set, restricts the workload to the partition keys that it accepts.
	AcceptPartition func(partition string) bool
}

// New returns a workload whose partition keys contain keyPrefix. The store must hold no such key.
func New(spec Spec, keyPrefix string, seed uint64) (*Workload, error) {
	return NewPart(spec, keyPrefix, seed, Part{Count: 1})
}

// NewPart returns a workload with part's share of the users. All parts need the same spec, keyPrefix
// and seed, and all must finish Preload before any runs an action.
func NewPart(spec Spec, keyPrefix string, seed uint64, part Part) (*Workload, error) {
	if err := spec.Validate(); err != nil {
		return nil, err
	}
	if spec.Tenants.Count > 0 && part.ClientCount > 0 {
		// The clients' tenants have the distribution, so the actions are spread evenly over the clients.
		spec.Tenants.Count, spec.Tenants.ZipfExponent = part.ClientCount, 0
		spec.Tenants.TenantsPerAction = min(spec.Tenants.TenantsPerAction, part.ClientCount)
	}
	spec.Users = (spec.Users + part.Count - 1) / part.Count
	spec.ActiveSessions = (spec.ActiveSessions + part.Count - 1) / part.Count
	w := &Workload{
		part:       part,
		spec:       spec,
		seed:       seed,
		tables:     spec.describeTables(),
		gets:       newMix(spec.listGets()),
		writes:     newMix(spec.listWrites()),
		sharedKeys: newZipf(spec.Shared.Keys, spec.Shared.ZipfExponent),
		tenants:    newZipf(spec.Tenants.Count, spec.Tenants.ZipfExponent),
		origin:     time.Now(),
	}
	largestValueBytes, sharedCount := 0, 0
	for index := range w.tables {
		tablePrefix, firstUser := keyPrefix, 0
		if table := &w.tables[index]; table.isGlobal() && part.MaxSharedReadCount > 0 {
			table.class, table.firstIndex = check.Shared, sharedCount
			sharedCount += table.keyCount
		} else if !table.isGlobal() && part.Count > 1 {
			tablePrefix += "-" + strconv.Itoa(part.Index)
			// The number alone is the shard key, so the parts must not share it.
			firstUser = part.Index * spec.Users
		}
		w.tables[index].formatKeys(tablePrefix, firstUser, spec.Users, part.AcceptPartition)
		largestValueBytes = max(largestValueBytes, w.tables[index].size.getMaxSize())
	}
	w.checker = check.New(check.Config{
		RegisterCount:      spec.describeTables()[flagsTable].firstIndex + spec.Flags.Keys - sharedCount,
		SharedCount:        sharedCount,
		MaxSharedReadCount: part.MaxSharedReadCount,
		CounterCount:       spec.Users * spec.Counters.Keys,
		LogCount:           spec.Users,
		MaxValueBytes:      largestValueBytes,
		ExpiryTolerance:    spec.Sessions.ExpiryTolerance,
		Seed:               seed,
		Owner:              uint32(part.Index),
	})
	return w, nil
}

// OmitFlagReads returns a workload with the same keys and checker, whose gets go to the other tables only.
func (w *Workload) OmitFlagReads() *Workload {
	other := *w
	other.spec.GetMix.Flags = 0
	other.gets = newMix(other.spec.listGets())
	return &other
}

// Violations returns the number of wrong answers so far, and the first few of them.
func (w *Workload) Violations() (count int64, samples []check.Violation) {
	return w.checker.Violations()
}

// TakeSharedCalls returns the recorded calls of shared keys and flags, with times relative to origin.
func (w *Workload) TakeSharedCalls(origin time.Time) *check.SharedCalls {
	return w.checker.TakeSharedCalls(origin.Sub(w.origin))
}

// CountViolations returns the number of wrong answers so far that broke rule.
func (w *Workload) CountViolations(rule check.Rule) int64 { return w.checker.CountViolations(rule) }

// Action determines the calls of one user action.
type Action struct {
	User int
	Seed uint64
	// Tenant is the tenant of the first call, if the workload has tenants.
	Tenant int
}

// HasTenants reports whether the workload selects the tenant of each action.
func (w *Workload) HasTenants() bool { return len(w.tenants) > 0 }

// GetClientKey returns the key that selects the client of action's first call. If the workload has
// tenants, the key modulo their count is the tenant.
func (w *Workload) GetClientKey(action Action) int {
	return action.Tenant + action.User*max(len(w.tenants), 1)
}

// Sessions chooses the user of each action. It is not safe for concurrent use.
type Sessions struct {
	spec        *Spec
	random      *rand.Rand
	tenants     distribution
	activeUsers []int
}

// NewSessions returns a sequence of actions that is determined by random.
func (w *Workload) NewSessions(random *rand.Rand) *Sessions {
	users := make([]int, w.spec.ActiveSessions)
	for index := range users {
		users[index] = random.IntN(w.spec.Users)
	}
	return &Sessions{spec: &w.spec, random: random, tenants: w.tenants, activeUsers: users}
}

// DrawAction continues a random active session. Session lengths are geometric, and a uniformly
// chosen user replaces a session that ends.
func (s *Sessions) DrawAction() Action {
	user := &s.activeUsers[s.random.IntN(len(s.activeUsers))]
	action := Action{User: *user, Seed: s.random.Uint64()}
	if len(s.tenants) > 0 {
		action.Tenant = s.tenants.drawIndex(s.random)
	}
	if s.random.Float64()*s.spec.ActionsPerSession < 1 {
		*user = s.random.IntN(s.spec.Users)
	}
	return action
}
