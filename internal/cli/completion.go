package cli

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var pathArgumentPattern = regexp.MustCompile(`FILE|DIRECTORY|LOCATION`)

// registerCompletions completes the values of choices, and keeps the shell from offering file names
// as keys or node names, in command and its descendants.
func registerCompletions(command *cobra.Command) {
	if command.ValidArgsFunction == nil && !pathArgumentPattern.MatchString(command.Use) {
		command.ValidArgsFunction = cobra.NoFileCompletions
	}
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if value, ok := flag.Value.(*choice); ok {
			// It fails only for an unknown flag or a second registration.
			_ = command.RegisterFlagCompletionFunc(flag.Name, cobra.FixedCompletions(value.allowed, cobra.ShellCompDirectiveNoFileComp))
		}
	})
	for _, child := range command.Commands() {
		registerCompletions(child)
	}
}

// requireSubcommand makes a misspelled subcommand an error. By default cobra prints the help and exits with 0.
func requireSubcommand(command *cobra.Command) *cobra.Command {
	command.SuggestionsMinimumDistance = 2
	command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	command.Args = func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 0 {
			return nil
		}
		hint := ""
		if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
			hint = "; did you mean " + strings.Join(suggestions, " or ") + "?"
		}
		return fmt.Errorf("unknown command %q for %q%s", arguments[0], command.CommandPath(), hint)
	}
	return command
}

// AddCompletion gives root the command "completion". Call it after every other command is added.
func AddCompletion(root *cobra.Command) {
	root.InitDefaultCompletionCmd()
	completion, _, _ := root.Find([]string{"completion"}) // It was just added.
	completion.Example = fmt.Sprintf("  source <(%[1]s completion bash)\n  %[1]s completion fish > ~/.config/fish/completions/%[1]s.fish", root.Name())
	requireSubcommand(completion)
}
