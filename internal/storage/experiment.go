package storage

import "github.com/kiwave/kvgate/internal/wire"

var (
	skipsConfirmation = wire.IsExperimentEnabled("unconfirmed")
	runsInline        = wire.IsExperimentEnabled("inline")
	readsOnFollowers  = wire.IsExperimentEnabled("follower")
)
