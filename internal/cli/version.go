package cli

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// stampedVersion is set by the linker, for builds that have no version control information.
var stampedVersion string

type versionJSON struct {
	Version   string `json:"version"`
	Commit    string `json:"commit,omitempty"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
}

func readVersion() versionJSON {
	build, ok := debug.ReadBuildInfo()
	if !ok {
		build = &debug.BuildInfo{}
	}
	version := versionJSON{
		Version: cmp.Or(stampedVersion, build.Main.Version, "(devel)"), GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH,
	}
	for _, setting := range build.Settings {
		if setting.Key == "vcs.revision" {
			version.Commit = setting.Value
		}
	}
	return version
}

func describeVersion() string {
	version := readVersion()
	return fmt.Sprintf("%s %s %s", version.Version, version.GoVersion, version.Platform)
}

// AddVersion gives root the command "version" and the flag --version.
func AddVersion(root *cobra.Command) {
	var output outputFlag
	command := &cobra.Command{
		Use:     "version",
		Short:   "Print the version",
		Example: "  " + root.Name() + " version --output json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return output.printResult(command.OutOrStdout(), readVersion(), root.Name()+" "+describeVersion())
		},
	}
	output.registerOutput(command)
	// A custom template would link text/template, whose reflection makes the linker keep every exported
	// method of every package. That costs each process several MiB of resident pages.
	root.Version = describeVersion()
	root.AddCommand(command)
}
