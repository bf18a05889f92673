package wire

import "strings"

// Name returns the condition as the status and the logs show it, such as "slow_disk".
func (c NodeCondition) Name() string {
	return strings.ToLower(strings.TrimPrefix(c.String(), "NODE_CONDITION_"))
}
