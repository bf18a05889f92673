package wire

import (
	"maps"
	"slices"
)

// SetGateways sets the addresses and the zones of the list.
func (x *GatewayList) SetGateways(zoneByAddress map[string]string) {
	x.Addresses, x.Zones, x.ZoneIndexes = slices.Sorted(maps.Keys(zoneByAddress)), nil, nil
	zones := slices.Compact(slices.Sorted(maps.Values(zoneByAddress)))
	if len(zones) == 1 && zones[0] == "" {
		return
	}
	x.Zones = slices.Clone(zones)
	for _, address := range x.Addresses {
		index, _ := slices.BinarySearch(zones, zoneByAddress[address])
		x.ZoneIndexes = append(x.ZoneIndexes, uint32(index))
	}
}

// CopyGateways adds the list's gateways to zoneByAddress. It keeps a known zone that the list lacks, as one from
// an earlier release does. x may be nil.
func (x *GatewayList) CopyGateways(zoneByAddress map[string]string) {
	for index, address := range x.GetAddresses() {
		zone := zoneByAddress[address]
		if index < len(x.ZoneIndexes) && int(x.ZoneIndexes[index]) < len(x.Zones) {
			zone = x.Zones[x.ZoneIndexes[index]]
		}
		zoneByAddress[address] = zone
	}
}
