package wire

import (
	"fmt"
	"strconv"
)

// ClusterID is a cluster's ID whose text form is 16 hexadecimal digits. 0 means unknown.
type ClusterID uint64

// MarshalText implements encoding.TextMarshaler.
func (id ClusterID) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%016x", uint64(id)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ClusterID) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil {
		return fmt.Errorf("cluster_id=%q, expected up to 16 hexadecimal digits", text)
	}
	*id = ClusterID(value)
	return nil
}
