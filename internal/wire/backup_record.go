package wire

// GetHashBounds returns the least and the highest hash that the record's partition can have.
func (x *BackupRecord) GetHashBounds() (first, last uint64) {
	if keyed := x.GetKeyed(); keyed != nil {
		return keyed.HashRange.GetFirst(), keyed.HashRange.GetLast()
	}
	hash := HashKey(x.PartitionKey)
	return hash, hash
}

// RoutingHash returns a hash of the first shard that needs the record.
func (x *BackupRecord) RoutingHash() uint64 {
	first, _ := x.GetHashBounds()
	return first
}

// CutAfter limits the record to the shard that ends at lastHash, and returns a copy for the following hashes, or nil if the
// record needs none. A keyed record reveals only its bucket, and the shards of a bootstrap can end inside one.
func (x *BackupRecord) CutAfter(lastHash uint64) (rest *BackupRecord) {
	if first, last := x.GetHashBounds(); lastHash < first || lastHash >= last {
		return nil
	}
	rest = x.CloneVT()
	x.Keyed.HashRange.Last = lastHash
	rest.Keyed.HashRange.First = lastHash + 1
	return rest
}
