package cli

import (
	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/ackstate"
	"github.com/kiwave/kvgate/internal/storage"
)

const witnessFlagName = "witness-dir"

func registerWitnessFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, witnessFlagName, ackstate.DefaultDirectory,
		`directory on a tmpfs that outlasts the process, with which a restart needs one other voter instead of both; "" for none`)
}

// configureWitness rejects only a directory that the user chose. If the default is unusable, the node logs that and runs.
func configureWitness(config *storage.Config, directory string) error {
	if directory == "" {
		return nil
	}
	if err := ackstate.CheckDirectory(directory); err != nil && directory != ackstate.DefaultDirectory {
		return newUsageError("--%s=%s: %w", witnessFlagName, directory, err)
	}
	config.OpenWitness = func(nodeID uint64) (ackstate.Memory, error) {
		return ackstate.OpenFile(directory, nodeID, config.DataDir)
	}
	return nil
}
