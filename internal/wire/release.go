package wire

import (
	"errors"
	"fmt"
)

// OldestRelease is the oldest release whose processes can run beside those of this one. Data of any release opens.
const OldestRelease = "v0.4.0"

// oldestReleaseEntryVersion is the highest entry version of OldestRelease. No earlier release has it.
const oldestReleaseEntryVersion = EntryVersion4

// ErrUnsupportedRelease means that a server runs a release before OldestRelease.
var ErrUnsupportedRelease = errors.New("runs a release before " + OldestRelease + "; run " + OldestRelease +
	" everywhere first, or stop every process and then start this release")

// MayHaveUnsupportedNodes is false once the cluster has an entry version that only OldestRelease and later ones apply.
// From then on an older node receives no data, and the status asks for its upgrade. x may be nil.
func (x *ClusterState) MayHaveUnsupportedNodes() bool {
	return x.GetEntryVersion() < oldestReleaseEntryVersion
}

// CheckRelease returns ErrUnsupportedRelease if a storage node before OldestRelease has collected the status, because only
// later ones name themselves. source is the address that answered. x may be nil.
func (x *ClusterStatus) CheckRelease(source string) error {
	if len(x.GetNodes()) > 0 && x.ReporterName == "" {
		return fmt.Errorf("the storage node that answers for address=%s %w", source, ErrUnsupportedRelease)
	}
	return nil
}

// CheckRelease returns ErrUnsupportedRelease if the gateway at source has reached a cluster and does not name it.
func (x *GatewayList) CheckRelease(source string) error {
	if len(x.Addresses) > 0 && x.ClusterId == 0 {
		return fmt.Errorf("the gateway at address=%s %w", source, ErrUnsupportedRelease)
	}
	return nil
}
