// Package yamlfile decodes configuration files, and parameter files that extend a built-in.
//
// Decoding is strict: an unknown or duplicate key is an error that names its line. A file that
// extends a built-in overrides only the keys that it sets, at any depth.
package yamlfile

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Catalog is a set of built-in files, stored as builtin/<name>.yaml.
type Catalog struct {
	// Noun names the files in errors, such as "workload".
	Noun  string
	Files fs.FS
	// DefaultBase is the built-in that a file without an extends key extends.
	DefaultBase string
}

// Base must be embedded, inline, in every struct that Load fills.
type Base struct {
	Extends string `yaml:"extends,omitempty"`
}

// ListNames returns the names of the built-ins in order.
func (c Catalog) ListNames() []string {
	names, _ := fs.Glob(c.Files, "builtin/*.yaml") // The pattern is well formed.
	for index, name := range names {
		names[index] = strings.TrimSuffix(path.Base(name), ".yaml")
	}
	slices.Sort(names)
	return names
}

// HasBuiltin reports whether name is a built-in.
func (c Catalog) HasBuiltin(name string) bool { return slices.Contains(c.ListNames(), name) }

// Load decodes the built-in or file source into destination, after the built-ins that it extends.
func (c Catalog) Load(source string, destination any) error {
	content, err := c.readSource(source)
	if err != nil {
		return err
	}
	var base Base
	if err = yaml.Unmarshal(content, &base); err == nil && source != c.DefaultBase {
		if err = c.LoadBase(base, destination); err != nil && base.Extends != "" {
			var root yaml.Node
			_ = yaml.Unmarshal(content, &root) // The same content was just parsed.
			err = fmt.Errorf("line %d: %w", Document{root.Content[0]}.FindLine("extends"), err)
		}
	}
	if err == nil {
		_, err = Decode(content, destination)
	}
	if err != nil {
		return fmt.Errorf("%s %s: %w", c.Noun, source, rewordError(content, err))
	}
	return nil
}

// LoadBase decodes the built-in that base extends into destination.
func (c Catalog) LoadBase(base Base, destination any) error {
	if base.Extends == "" {
		return c.Load(c.DefaultBase, destination)
	}
	if !c.HasBuiltin(base.Extends) {
		return fmt.Errorf("extends=%q must be a built-in %s: %s", base.Extends, c.Noun, strings.Join(c.ListNames(), ", "))
	}
	return c.Load(base.Extends, destination)
}

func (c Catalog) readSource(source string) ([]byte, error) {
	if c.HasBuiltin(source) {
		return fs.ReadFile(c.Files, "builtin/"+source+".yaml")
	}
	file, err := os.Open(source)
	if err != nil {
		return nil, fmt.Errorf("%s %q is neither a built-in (%s) nor a readable file: %w",
			c.Noun, source, strings.Join(c.ListNames(), ", "), err)
	}
	defer file.Close()
	content, err := Read(file)
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", c.Noun, source, err)
	}
	return content, nil
}
