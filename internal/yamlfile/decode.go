package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

const maxFileBytes = 1 << 20

// Read returns the content of a file of at most 1 MiB.
func Read(reader io.Reader) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(reader, maxFileBytes+1))
	if len(content) > maxFileBytes {
		return nil, fmt.Errorf("the file is larger than %d bytes", maxFileBytes)
	}
	return content, err
}

// Document locates the entries of a decoded file.
type Document struct{ root *yaml.Node }

// Decode fills destination from content, which must be one YAML document with known keys only.
func Decode(content []byte, destination any) (Document, error) {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(destination); errors.Is(err, io.EOF) {
		return Document{}, errors.New("the file is empty")
	} else if err != nil {
		return Document{}, rewordError(content, err)
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return Document{}, errors.New("the file must hold one YAML document")
	}
	var source, decoded yaml.Node
	if err := errors.Join(yaml.Unmarshal(content, &source), decoded.Encode(destination)); err != nil {
		return Document{}, err
	}
	return Document{source.Content[0]}, checkLossless(source.Content[0], &decoded)
}

// FindLine returns the line of the entry at path, a sequence of keys and list indexes. If there is
// no such entry, it returns the line of its nearest ancestor.
func (d Document) FindLine(path ...string) int {
	node, line := d.root, d.root.Line
	for _, key := range path {
		index := findKey(node, key)
		if index >= 0 {
			node, line = node.Content[index+1], node.Content[index].Line
		} else if index, err := strconv.Atoi(key); err == nil && node.Kind == yaml.SequenceNode && index >= 0 && index < len(node.Content) {
			node, line = node.Content[index], node.Content[index].Line
		} else {
			break
		}
	}
	return line
}

// findKey returns the index of key in the content of a mapping, or -1.
func findKey(node *yaml.Node, key string) int {
	for index := 0; node.Kind == yaml.MappingNode && index < len(node.Content); index += 2 {
		if node.Content[index].Value == key {
			return index
		}
	}
	return -1
}

var leadingZeroPattern = regexp.MustCompile(`^[-+]?0[0-9_]`)

// checkLossless rejects what the YAML library accepts silently: a fraction, which it truncates for
// an integer field; a leading zero, which it reads as octal; and a null, which it ignores.
func checkLossless(source, decoded *yaml.Node) error {
	isNull := func(node *yaml.Node) bool { return node.ShortTag() == "!!null" }
	switch {
	case source.Kind == yaml.AliasNode && decoded.Kind != 0 && decoded.Kind != yaml.AliasNode:
		// The library has expanded the alias, so it does not contain itself.
		return checkLossless(source.Alias, decoded)
	case source.Kind == yaml.MappingNode:
		for pair := range slices.Chunk(source.Content, 2) {
			if isNull(pair[0]) {
				return fmt.Errorf("line %d: key %q must be in quotes", pair[0].Line, pair[0].Value)
			}
			if isNull(pair[1]) {
				return fmt.Errorf("line %d: key %q has no value", pair[0].Line, pair[0].Value)
			}
			if pair[0].ShortTag() == "!!merge" {
				if err := checkMerged(pair[1], decoded); err != nil {
					return err
				}
				continue
			}
			decodedValue := &yaml.Node{}
			if index := findKey(decoded, pair[0].Value); index >= 0 {
				decodedValue = decoded.Content[index+1]
			}
			if err := checkLossless(pair[1], decodedValue); err != nil {
				return err
			}
		}
	case source.Kind == yaml.SequenceNode:
		if index := slices.IndexFunc(source.Content, isNull); index >= 0 {
			return fmt.Errorf("line %d: a list entry has no value", source.Content[index].Line)
		}
		for index, entry := range source.Content[:min(len(source.Content), len(decoded.Content))] {
			if err := checkLossless(entry, decoded.Content[index]); err != nil {
				return err
			}
		}
	case decoded.ShortTag() == "!!int":
		var written float64
		if source.Decode(&written) == nil && written != math.Trunc(written) {
			return fmt.Errorf("line %d: %s is not an integer", source.Line, source.Value)
		}
		if leadingZeroPattern.MatchString(source.Value) {
			return fmt.Errorf("line %d: %s has a leading zero, which YAML reads as octal", source.Line, source.Value)
		}
	}
	return nil
}

// checkMerged checks the mapping, or list of mappings, of a "<<" key against the mapping that includes it.
func checkMerged(source, decoded *yaml.Node) error {
	if source.Kind != yaml.SequenceNode {
		return checkLossless(source, decoded)
	}
	for _, mapping := range source.Content {
		if err := checkLossless(mapping, decoded); err != nil {
			return err
		}
	}
	return nil
}

// rewordings replace Go type names, which mean nothing to the file's author. They apply in order.
var rewordings = []struct {
	pattern     *regexp.Regexp
	replacement string
}{
	{regexp.MustCompile(`field (.*) not found in type .*`), `unknown key "$1"`},
	{regexp.MustCompile(`field (.*) already set in type .*`), `key "$1" is repeated`},
	{regexp.MustCompile(`into time\.Duration$`), `as a duration with a unit, such as 30s`},
	{regexp.MustCompile(`into uint(\d*)$`), `as an unsigned $1-bit integer`},
	{regexp.MustCompile(`into int\d*$`), `as an integer`},
	{regexp.MustCompile(`into float\d*$`), `as a number`},
	{regexp.MustCompile(`into \[\].*$`), `as a list`},
	{regexp.MustCompile(`into (map\[.*|\w+\.\w+)$`), `as a mapping of keys to values`},
	{regexp.MustCompile(`cannot unmarshal !!seq`), `cannot read a list`},
	{regexp.MustCompile(`cannot unmarshal !!str`), `cannot read the string`},
	{regexp.MustCompile(`cannot unmarshal !!map`), `cannot read a mapping`},
	{regexp.MustCompile(`cannot unmarshal !!\w+`), `cannot read`},
}

// firstLineErrorPattern matches a syntax error without a line, which the library omits for the first one.
var firstLineErrorPattern = regexp.MustCompile(`^yaml: ((?:found|did not find|could not find|mapping|block sequence) .*)`)

const maxReportedErrorCount = 10

// syntaxErrorCauses are forms for which the library's error names another line, or no cause.
var syntaxErrorCauses = []struct {
	pattern     *regexp.Regexp
	description string
}{
	{regexp.MustCompile(`(?m)^ *\t`), "is indented with a tab, but YAML needs spaces"},
	{regexp.MustCompile(`(?m)(^ *-?|:)\x{a0}`), "has a no-break space (U+00A0), but YAML needs an ordinary one"},
	{regexp.MustCompile("(?m)^```"), "is a Markdown code fence"},
	{regexp.MustCompile(`(?m)^ *//`), "starts with //, but a comment starts with #"},
}

func rewordError(content []byte, err error) error {
	typeError, ok := errors.AsType[*yaml.TypeError](err)
	if !ok {
		for _, cause := range syntaxErrorCauses {
			if match := cause.pattern.FindIndex(content); match != nil && strings.HasPrefix(err.Error(), "yaml:") {
				return fmt.Errorf("line %d %s (%w)", bytes.Count(content[:match[0]], []byte("\n"))+1, cause.description, err)
			}
		}
		if match := firstLineErrorPattern.FindStringSubmatch(err.Error()); match != nil {
			return errors.New("yaml: line 1: " + match[1])
		}
		return err
	}
	messages := slices.Clone(typeError.Errors[:min(len(typeError.Errors), maxReportedErrorCount)])
	for index := range messages {
		for _, rewording := range rewordings {
			messages[index] = rewording.pattern.ReplaceAllString(messages[index], rewording.replacement)
		}
	}
	return errors.New(strings.Join(messages, "; "))
}
