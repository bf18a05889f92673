package quota

import "sync"

// waiterShareFactor is how many times the free slots a tenant may hold, so alone it gets four fifths of them.
const waiterShareFactor = 4

// A WaiterSet bounds the long polls of a server, and leaves slots for further tenants. The zero value is ready, and it is
// safe for concurrent use.
type WaiterSet struct {
	mutex         sync.Mutex
	count         int
	countByTenant map[*Tenant]int
}

// TryAdd reports whether tenant gets one of slotCount slots, which it must then Remove.
func (s *WaiterSet) TryAdd(tenant *Tenant, slotCount int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.countByTenant[tenant] >= waiterShareFactor*(slotCount-s.count) {
		return false
	}
	if s.countByTenant == nil {
		s.countByTenant = map[*Tenant]int{}
	}
	s.count++
	s.countByTenant[tenant]++
	return true
}

// Remove frees a slot of tenant.
func (s *WaiterSet) Remove(tenant *Tenant) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.count--
	if s.countByTenant[tenant]--; s.countByTenant[tenant] == 0 {
		delete(s.countByTenant, tenant)
	}
}

// GetCount returns the number of slots in use.
func (s *WaiterSet) GetCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.count
}
