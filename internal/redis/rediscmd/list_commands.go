package rediscmd

import "bytes"

// RestoreElementCommand is the name of the command with which an import writes one list element.
const RestoreElementCommand = "kvgate.lrestore"

// parseIntegerArgument replies with an error and returns false unless text is an integer.
func (m *Machine) parseIntegerArgument(text []byte) (int64, bool) {
	value, isInteger := ParseInteger(text)
	if !isInteger {
		m.replyError(MessageNotInteger)
	}
	return value, isInteger
}

// parseCount replies with message and returns false unless text is an integer of at least 0.
func (m *Machine) parseCount(text []byte, message string) (int64, bool) {
	count, isInteger := ParseInteger(text)
	if !isInteger || count < 0 {
		m.replyError(message)
		return 0, false
	}
	return count, true
}

func newPush(end listEnd, requiresList bool) func(*Machine, [][]byte) {
	return func(m *Machine, arguments [][]byte) {
		target, ok := m.loadList()
		if !ok {
			return
		}
		if target.Length > 0 || !requiresList {
			for _, value := range arguments[2:] {
				target.pushElement(end, value)
			}
			target.storeHeader()
		}
		m.replyInteger(target.Length)
	}
}

func newPop(end listEnd) func(*Machine, [][]byte) {
	return func(m *Machine, arguments [][]byte) {
		switch len(arguments) {
		case 2:
			m.popElements(end, 1, false)
		case 3:
			if count, ok := m.parseCount(arguments[2], messageNotPositive); ok {
				m.popElements(end, count, true)
			}
		default:
			m.replyError(DescribeWrongArity(string(arguments[0])))
		}
	}
}

func (m *Machine) popElements(end listEnd, count int64, repliesArray bool) {
	source, ok := m.loadList()
	switch {
	case !ok:
		return
	case source.Length == 0 && repliesArray:
		m.replies = append(m.replies, NullArray...)
		return
	case source.Length == 0:
		m.replyNull()
		return
	}
	if count = min(count, source.Length); repliesArray {
		m.replies = AppendHeader(m.replies, TypeArray, int(count))
	}
	for offset := range count {
		if !m.replyElement(&source, source.getIndex(end, offset)) {
			return
		}
	}
	if count > 0 {
		source.removeElements(end, count)
		source.storeHeader()
	}
}

// replyElement returns false after an error.
func (m *Machine) replyElement(source *list, index int64) bool {
	value, ok := source.readElement(index)
	if ok {
		m.replyBulk(value)
	}
	return ok
}

func runLLen(m *Machine, _ [][]byte) {
	if source, ok := m.loadList(); ok {
		m.replyInteger(source.Length)
	}
}

func runLIndex(m *Machine, arguments [][]byte) {
	source, ok := m.loadList()
	if !ok {
		return
	}
	index, isInteger := ParseInteger(arguments[2])
	switch index, exists := source.resolveIndex(index); {
	case !isInteger && source.Length > 0:
		m.replyError(MessageNotInteger)
	case exists:
		m.replyElement(&source, index)
	default:
		m.replyNull()
	}
}

func runLSet(m *Machine, arguments [][]byte) {
	target, ok := m.loadList()
	if !ok {
		return
	}
	index, isInteger := ParseInteger(arguments[2])
	switch index, exists := target.resolveIndex(index); {
	case target.Length == 0:
		m.replyError("ERR no such key")
	case !isInteger:
		m.replyError(MessageNotInteger)
	case !exists:
		m.replyError("ERR index out of range")
	default:
		target.putElement(index, arguments[3])
		target.storeHeader()
		m.replyStatus("OK")
	}
}

// loadListRange handles the arguments key, start and stop. It returns false after an error.
func (m *Machine) loadListRange(arguments [][]byte) (loaded list, first, count int64, ok bool) {
	start, isStartValid := m.parseIntegerArgument(arguments[2])
	stop, isStopValid := m.parseIntegerArgument(arguments[3])
	if isStartValid && isStopValid {
		loaded, ok = m.loadList()
	}
	first, count = loaded.resolveRange(start, stop)
	return loaded, first, count, ok
}

func runLRange(m *Machine, arguments [][]byte) {
	source, first, count, ok := m.loadListRange(arguments)
	if ok {
		m.replies = AppendHeader(m.replies, TypeArray, int(count))
	}
	for offset := int64(0); ok && offset < count; offset++ {
		if offset%MaxPrefetchCount == 0 {
			source.prefetchElements(first+offset, count-offset)
		}
		ok = m.replyElement(&source, first+offset)
	}
}

func runLTrim(m *Machine, arguments [][]byte) {
	target, first, count, ok := m.loadListRange(arguments)
	if !ok {
		return
	}
	if target.Length > 0 {
		target.removeElements(listHead, first)
		target.removeElements(listTail, target.Length-count)
		target.storeHeader()
	}
	m.replyStatus("OK")
}

func runRPopLPush(m *Machine, arguments [][]byte) {
	m.moveElement(arguments[1], arguments[2], listTail, listHead)
}

func runLMove(m *Machine, arguments [][]byte) {
	ends := []string{"left", "right"}
	if from, to := findKeyword(arguments[3], ends), findKeyword(arguments[4], ends); from == "" || to == "" {
		m.replyError(MessageSyntax)
	} else {
		m.moveElement(arguments[1], arguments[2], from == "right", to == "right")
	}
}

func (m *Machine) moveElement(sourceKey, targetKey []byte, from, to listEnd) {
	source, ok := m.loadList()
	if !ok {
		return
	}
	if source.Length == 0 {
		m.replyNull()
		return
	}
	value, ok := source.readElement(source.getIndex(from, 0))
	if !ok {
		return
	}
	value = bytes.Clone(value)
	m.selectKey(targetKey)
	target, ok := m.loadList()
	if !ok {
		return
	}
	m.selectKey(sourceKey)
	source.removeElements(from, 1)
	source.storeHeader()
	if m.selectKey(targetKey); bytes.Equal(sourceKey, targetKey) {
		target = source
	}
	target.pushElement(to, value)
	target.storeHeader()
	m.replyBulk(value)
}

// runLRestore handles KVGATE.LRESTORE key index element expires_at_ms. It makes element the last one, at index,
// so that an import can repeat a list's elements from any index on. It leaves the key's other rows.
func runLRestore(m *Machine, arguments [][]byte) {
	index, isIndexValid := m.parseCount(arguments[2], messageNotPositive)
	expiresAtMs, isTimeValid := m.parseCount(arguments[4], messageNotPositive)
	switch target := m.loadListRows(); {
	case !isIndexValid || !isTimeValid:
	case expiresAtMs != 0 && m.hasPassed(expiresAtMs):
		target.deleteRows()
		m.replyStatus("OK")
	case index > target.Length:
		m.replyLimitError("ERR index=%d is past the end of list=%.100q, which has %d elements", index, arguments[1], target.Length)
	default:
		target.removeElements(listTail, target.Length-index)
		target.pushElement(listTail, arguments[3])
		target.expiresAtMs = uint64(expiresAtMs)
		target.storeHeader()
		m.replyStatus("OK")
	}
}
