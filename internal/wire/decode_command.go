package wire

const tagCommandRequests = 3<<3 | bytesType

// DecodeCommand decodes a log entry as DecodeRequest does a request, but without its limits: a committed
// entry must apply even if the release that proposed it had higher ones.
func (a *Arena) DecodeCommand(payload []byte) (*Command, error) {
	command := &Command{}
	reader := fieldReader{data: payload}
	for reader.next() {
		if reader.tag == tagCommandRequests {
			if request, err := a.DecodeRequest(reader.bytes); err == nil {
				command.Requests = append(command.Requests, request)
				continue
			}
		}
		reader.delegate(command)
	}
	return command, reader.err
}
