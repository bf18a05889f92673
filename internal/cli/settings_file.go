package cli

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"github.com/kiwave/kvgate/internal/yamlfile"
)

const (
	settingsFlagName = "config"
	originAnnotation = "origin"
)

func registerSettingsFlag(command *cobra.Command) {
	command.Flags().String(settingsFlagName, "", "YAML `file` whose keys are these flags' names; flags and variables override it")
}

// applySettingsFile sets each flag that is still unset from the file of --config, if there is one.
func applySettingsFile(command *cobra.Command) error {
	flags := command.Flags()
	if !flags.Changed(settingsFlagName) {
		return nil
	}
	path := flags.Lookup(settingsFlagName).Value.String()
	settings, document, err := readSettings(path)
	if err != nil {
		return newUsageError("--%s=%s: %w", settingsFlagName, path, err)
	}
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		value, isOverridden := settings[key], flags.Changed(key)
		if err := applySetting(flags, key, &value); err != nil {
			return newUsageError("%s: line %d: %w", path, document.FindLine(key), err)
		}
		if !isOverridden {
			recordFlagOrigin(flags, key, fmt.Sprintf("line %d of %s", document.FindLine(key), path))
		}
	}
	return nil
}

func readSettings(path string) (settings map[string]yaml.Node, document yamlfile.Document, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, document, err
	}
	defer file.Close()
	content, err := yamlfile.Read(file)
	if err == nil {
		document, err = yamlfile.Decode(content, &settings)
	}
	return settings, document, err
}

func applySetting(flags *pflag.FlagSet, key string, value *yaml.Node) error {
	flag := flags.Lookup(key)
	if flag == nil || !isSetting(key) {
		return fmt.Errorf("key=%q is unknown, expected the name of a flag without its leading dashes", key)
	}
	items := []*yaml.Node{value}
	if _, isList := flag.Value.(pflag.SliceValue); isList && value.Kind == yaml.SequenceNode {
		items = value.Content
	}
	var texts []string
	for _, item := range items {
		if item.Kind != yaml.ScalarNode {
			return fmt.Errorf("key=%q must have a value of type %s", key, flag.Value.Type())
		}
		texts = append(texts, item.Value)
	}
	if flag.Changed {
		return nil
	}
	return flags.Set(key, strings.Join(texts, ","))
}

// printSettings prints the value of every flag, as a file for --config.
func printSettings(command *cobra.Command) error {
	settings := map[string]any{}
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			settings[flag.Name] = list.GetSlice()
		} else if isSetting(flag.Name) {
			settings[flag.Name] = flag.Value.String()
		}
	})
	encoder := yaml.NewEncoder(command.OutOrStdout())
	return errors.Join(encoder.Encode(settings), encoder.Close())
}

// isSetting excludes the flags that select what the command does.
func isSetting(flagName string) bool {
	return flagName != settingsFlagName && flagName != "help" && flagName != "dry-run"
}

func recordFlagOrigin(flags *pflag.FlagSet, flagName, origin string) {
	_ = flags.SetAnnotation(flagName, originAnnotation, []string{origin}) // It fails only for an unknown flag.
}

// listFlagOrigins says which variable or line set each flag that err names, because the user did not type those flags.
func listFlagOrigins(flags *pflag.FlagSet, err error) (origins []string) {
	flagNames := regexp.MustCompile(`--[a-z-]+`).FindAllString(err.Error(), -1)
	flags.Visit(func(flag *pflag.Flag) {
		if origin := flag.Annotations[originAnnotation]; origin != nil && slices.Contains(flagNames, "--"+flag.Name) {
			origins = append(origins, fmt.Sprintf("--%s comes from %s.", flag.Name, origin[0]))
		}
	})
	return origins
}
