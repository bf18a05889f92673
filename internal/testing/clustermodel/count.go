package clustermodel

func toInt(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
