package rediscmd

// MaxPatternBytes bounds a match, whose time is at most the product of the two lengths.
const MaxPatternBytes = 256

// MatchGlob matches bytes by Redis's rules: *, ?, [a-z], [^a] and \ to escape. path.Match differs
// from them in its handling of '/' and of invalid UTF-8. A range compares unsigned bytes, as Redis does where char is unsigned.
func MatchGlob(pattern, text []byte) bool {
	// Only the last star ever needs to take more text.
	var afterStar, textAtStar []byte
	hasStar := false
	for len(text) > 0 || len(pattern) > 0 {
		if len(pattern) > 0 && pattern[0] == '*' {
			pattern = pattern[1:]
			afterStar, textAtStar, hasStar = pattern, text, true
			continue
		}
		if len(pattern) > 0 && len(text) > 0 {
			if rest, isMatch := matchCharacter(pattern, text[0]); isMatch {
				pattern, text = rest, text[1:]
				continue
			}
		}
		if !hasStar || len(textAtStar) == 0 {
			return false
		}
		textAtStar = textAtStar[1:]
		pattern, text = afterStar, textAtStar
	}
	return true
}

// matchCharacter matches the first element of pattern, and returns the elements after it.
func matchCharacter(pattern []byte, character byte) (rest []byte, isMatch bool) {
	switch {
	case pattern[0] == '?':
		return pattern[1:], true
	case pattern[0] == '[':
		return matchClass(pattern[1:], character)
	case pattern[0] == '\\' && len(pattern) > 1:
		return pattern[2:], pattern[1] == character
	default:
		return pattern[1:], pattern[0] == character
	}
}

func matchClass(class []byte, character byte) (rest []byte, isMatch bool) {
	isNegated := len(class) > 0 && class[0] == '^'
	if isNegated {
		class = class[1:]
	}
	for len(class) > 0 && class[0] != ']' {
		first, last, size := class[0], class[0], 1
		if first == '\\' && len(class) > 1 {
			first, last, size = class[1], class[1], 2
		} else if len(class) > 2 && class[1] == '-' {
			last, size = class[2], 3
		}
		isMatch = isMatch || min(first, last) <= character && character <= max(first, last)
		class = class[size:]
	}
	return class[min(len(class), 1):], isMatch != isNegated
}
