package cli

import (
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// normalizeFlags makes the list and integer flags of command and its subcommands read text as it is commonly written,
// from the command line, a variable and a file alike.
func normalizeFlags(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		switch flag.Value.Type() {
		case "int", "int64", "uint64":
			flag.Value = decimalValue{flag.Value}
		case "stringSlice", "uintSlice":
			// The help omits the default of an empty list only for the library's own types.
			flag.Value, flag.DefValue = trimmedList{flag.Value, flag.Value.(pflag.SliceValue)}, strings.Trim(flag.DefValue, "[]")
		}
	})
	for _, subcommand := range command.Commands() {
		normalizeFlags(subcommand)
	}
}

var leadingZerosPattern = regexp.MustCompile(`^([-+]?)0+([0-9_])`)

// decimalValue is an integer whose leading zeros do not make it octal.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	return v.Value.Set(leadingZerosPattern.ReplaceAllString(text, "$1$2"))
}

// trimmedList is a comma-separated list that ignores white space around its elements.
type trimmedList struct {
	pflag.Value
	pflag.SliceValue
}

func (l trimmedList) Set(text string) error {
	elements := strings.Split(text, ",")
	for index, element := range elements {
		elements[index] = strings.TrimSpace(element)
	}
	return l.Value.Set(strings.Join(elements, ","))
}
