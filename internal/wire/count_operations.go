package wire

// CountEncodedOperations returns about how many operations, nested ones included, DecodeRequest would allocate
// for payload. It allocates nothing, and returns at most MaxBatchOperations.
func CountEncodedOperations(payload []byte) int {
	count := 0
	for request := (fieldReader{data: payload}); count < MaxBatchOperations && request.next(); {
		if request.tag != tagRequestOperations {
			continue
		}
		count++
		for operation := (fieldReader{data: request.getBytes()}); operation.next(); {
			if operation.tag != tagOperationOptions {
				continue
			}
			for options := (fieldReader{data: operation.getBytes()}); options.next(); {
				if options.tag == tagOptionsOperations {
					count++
				}
			}
		}
	}
	return min(count, MaxBatchOperations)
}
