package fault

import (
	"context"

	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/testing/diskfill"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// diskReserveBytes is that of a node that accepts Rules. LimitDisk leaves diskFillBytes beyond it.
	diskReserveBytes = 128 << 20
	diskFillBytes    = 48 << 20
)

// fillDisksThenDelete leaves the limit in force, so that only the deletes can make service resume.
func (i *injection) fillDisksThenDelete(ctx context.Context) error {
	if err := i.updateRules(ctx, func(rules *Rules) { rules.LimitDisk = true }, i.ListNames(localcluster.RoleStorage)...); err != nil {
		return err
	}
	rowCount, err := diskfill.Run(ctx, diskfill.Options{
		Client: i.options.ProbeClient, Seed: i.random.Uint64(), ValueBytes: 32 << 10, Timeout: i.options.ReplicationTimeout,
		FetchStatus: func(ctx context.Context) (*wire.ClusterStatus, error) {
			return adminclient.FetchStatus(ctx, i.pool, i.listRunningStorageAddresses())
		},
	})
	i.describeChoice("every disk, %d rows", rowCount)
	return err
}
