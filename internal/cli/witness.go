package cli

import (
	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/storage"
	"github.com/kiwave/kvgate/internal/witness"
)

const witnessFlagName = "witness-dir"

func registerWitnessFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, witnessFlagName, witness.DefaultDirectory,
		`directory on a tmpfs that outlasts the process, with which a restart needs one other voter instead of both; "" for none`)
}

// configureWitness rejects only a directory that the user chose. If the default is unusable, the node logs that and runs.
func configureWitness(config *storage.Config, directory string) error {
	if directory == "" {
		return nil
	}
	if err := witness.CheckDirectory(directory); err != nil && directory != witness.DefaultDirectory {
		return newUsageError("--%s=%s: %w", witnessFlagName, directory, err)
	}
	config.OpenWitness = func(nodeID uint64) (witness.Memory, error) {
		return witness.OpenFile(directory, nodeID, config.DataDir)
	}
	return nil
}
