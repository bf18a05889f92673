package placement

func toInt(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// CountMatches returns the number of values for which matches is true.
func CountMatches[T any](values []T, matches func(T) bool) (count int) {
	for _, value := range values {
		if matches(value) {
			count++
		}
	}
	return count
}
