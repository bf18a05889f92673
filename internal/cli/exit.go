package cli

import (
	"errors"
	"fmt"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

// Exit codes. They are a public interface, listed in docs/cli.md.
const (
	exitOK             = 0
	exitFailure        = 1
	exitUsage          = 2
	exitNotFound       = 3
	exitConflict       = 4
	exitUnavailable    = 5
	exitOutcomeUnknown = 6
	exitDegraded       = 7
	exitDenied         = 8
	exitRefusing       = 9
)

const exitCodeHelp = `Exit codes:
  0  success
  1  any other failure
  2  invalid flag, argument or file
  3  the key, node or token does not exist
  4  conflict with the current state; nothing was changed
  5  the cluster is unreachable or overloaded; nothing was changed
  6  the change may or may not have applied
  7  the cluster is degraded, or a change has not completed in time
  8  the credential is missing, invalid or insufficient
  9  the cluster refuses calls for a reason other than overload`

// usageError is an invalid flag, argument or environment variable.
type usageError struct{ error }

func newUsageError(format string, arguments ...any) error {
	return usageError{fmt.Errorf(format, arguments...)}
}

// exitError is an error whose origin chose its exit code and advice.
type exitError struct {
	error
	exitCode int
	advice   string
}

func (e exitError) Unwrap() error { return e.error }

// classifyError returns the exit code for err and what the user should do next, if that is known.
func classifyError(err error, commandPath string) (exitCode int, advice string) {
	if errors.As(err, &usageError{}) {
		return exitUsage, fmt.Sprintf("Run '%s --help' for usage.", commandPath)
	}
	if transport.FindDenial(err) != nil || errors.Is(err, client.ErrUnauthenticated) || errors.Is(err, client.ErrPermissionDenied) {
		return exitDenied, "Check --credentials, or --token-file and --ca-file."
	}
	if classified, ok := errors.AsType[exitError](err); ok {
		return classified.exitCode, classified.advice
	}
	if clientErr, ok := errors.AsType[*client.Error](err); ok {
		return classifyClientError(clientErr)
	}
	if rejection, ok := errors.AsType[*wire.RequestError](err); ok {
		if rejection.Code == wire.CodeNotFound {
			return exitNotFound, "Run 'kvgate status' for the names of the nodes."
		}
		return exitConflict, "Nothing was changed. 'kvgate status' shows the current state."
	}
	if errors.Is(err, adminclient.ErrAlreadyInitialized) {
		return exitConflict, "Nothing was changed. To add a node, start it with --seeds."
	}
	return exitFailure, ""
}

func classifyClientError(err *client.Error) (exitCode int, advice string) {
	switch {
	case errors.Is(err, client.ErrOutcomeUnknown):
		return exitOutcomeUnknown, "The outcome is unknown. Repeat the command."
	case errors.Is(err, client.ErrRefused), string(err.Code) == wire.CodeDeadlineExceeded.Name():
		return exitUnavailable, "Nothing was changed. Try again, or check the cluster with 'kvgate status'."
	case errors.Is(err, client.ErrNotFound):
		return exitNotFound, ""
	case errors.Is(err, client.ErrNamespaceNotFound):
		return exitUsage, "Check --namespace and KVGATE_NAMESPACE. 'kvgate config apply' creates namespaces."
	case errors.Is(err, client.ErrInvalidArgument), errors.Is(err, client.ErrTooLarge):
		return exitUsage, ""
	case errors.Is(err, client.ErrConditionFailed):
		return exitConflict, "Nothing was changed. 'kvgate get --output json' shows the key's current version."
	case errors.Is(err, client.ErrRequestIDConflict), errors.Is(err, client.ErrRequestFenced):
		return exitConflict, "Nothing was changed. Use a new --request-id."
	case errors.Is(err, client.ErrRequestIDExpired):
		return exitConflict, "The record of this request ID is gone. Read the key to learn whether an earlier attempt applied."
	case errors.Is(err, client.ErrResultExpired):
		return exitConflict, "An earlier command with this --request-id was applied, and this one changed nothing. 'kvgate get' shows the current value."
	case errors.Is(err, client.ErrCursorExpired), errors.Is(err, client.ErrCursorInvalid), errors.Is(err, client.ErrFeedDisabled):
		return exitConflict, ""
	case errors.Is(err, client.ErrReadOnly):
		return exitConflict, "Nothing was changed. Write to the primary cluster, or see 'kvgate promote --help'."
	case errors.Is(err, client.ErrNotAnInteger), errors.Is(err, client.ErrIntegerOverflow):
		return exitConflict, "Nothing was changed. 'kvgate get' shows the current value."
	}
	return exitFailure, ""
}
