package wire

import "math"

// ListNamespaceBit is set in the namespace ID of the rows of Redis lists. No request can have such an ID, so
// only list commands reach those rows.
const ListNamespaceBit uint32 = 1 << 31

// IsListNamespace reports whether a row with namespaceID belongs to a Redis list. The highest ID holds staged fragments.
func IsListNamespace(namespaceID uint32) bool {
	return namespaceID&ListNamespaceBit != 0 && namespaceID != math.MaxUint32
}
