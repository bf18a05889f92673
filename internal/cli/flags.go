package cli

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// byteSize is a flag value such as 512MiB.
type byteSize int64

var byteUnits = map[string]int64{
	"": 1, "b": 1, "kb": 1e3, "mb": 1e6, "gb": 1e9, "tb": 1e12, "kib": 1 << 10, "mib": 1 << 20, "gib": 1 << 30, "tib": 1 << 40,
}

func (s *byteSize) Type() string { return "size" }

func (s *byteSize) String() string {
	if *s%(1<<20) == 0 {
		return fmt.Sprintf("%dMiB", *s>>20)
	}
	return strconv.FormatInt(int64(*s), 10)
}

func (s *byteSize) Set(text string) error {
	unitName := strings.TrimLeft(text, "0123456789")
	count, err := strconv.ParseInt(strings.TrimSuffix(text, unitName), 10, 64)
	unit, ok := byteUnits[strings.ToLower(unitName)]
	if err != nil || !ok || count == 0 || count > math.MaxInt64/unit {
		return fmt.Errorf("expected a positive whole number with a unit, such as 512MiB or 4GiB")
	}
	if unitName == "" && count < 1<<20 {
		return fmt.Errorf("the size has no unit, so it would mean %d bytes; write %[1]dMiB or %[1]dB", count)
	}
	*s = byteSize(count * unit)
	return nil
}

// positiveDuration is a flag value that is 0 only if the flag is absent.
type positiveDuration time.Duration

func (d *positiveDuration) Type() string { return "duration" }

func (d *positiveDuration) String() string {
	if *d == 0 {
		return ""
	}
	return time.Duration(*d).String()
}

func (d *positiveDuration) Set(text string) error {
	duration, err := time.ParseDuration(text)
	if err != nil || duration <= 0 {
		return errors.New("expected a positive duration, such as 30s or 720h")
	}
	*d = positiveDuration(duration)
	return nil
}

// choice is a flag value from a fixed list. The first entry is the default.
type choice struct {
	value   string
	allowed []string
}

func newChoice(allowed ...string) *choice { return &choice{value: allowed[0], allowed: allowed} }

func (c *choice) Type() string   { return strings.Join(c.allowed, "|") }
func (c *choice) String() string { return c.value }

func (c *choice) Set(text string) error {
	if !slices.Contains(c.allowed, text) {
		return fmt.Errorf("expected one of %s", strings.Join(c.allowed, ", "))
	}
	c.value = text
	return nil
}

func splitAddress(flagName, address string) (host string, port uint64, err error) {
	host, portText, err := net.SplitHostPort(address)
	if err == nil {
		port, err = strconv.ParseUint(portText, 10, 16)
	}
	if err != nil || strings.ContainsFunc(host, unicode.IsSpace) {
		return "", 0, newUsageError("--%s=%q: expected host:port with a port up to 65535, and no white space", flagName, address)
	}
	return host, port, nil
}

func isWildcardHost(host string) bool {
	ip, err := netip.ParseAddr(host)
	return host == "" || err == nil && ip.IsUnspecified()
}

// checkListenAddress refuses an address beyond loopback without credentials. It resolves no
// names, because a name's addresses can change between the check and the bind.
func checkListenAddress(flagName, address string, hasCredentials bool) error {
	host, _, err := splitAddress(flagName, address)
	if err != nil {
		return err
	}
	if ip, err := netip.ParseAddr(host); hasCredentials || host == "localhost" || err == nil && ip.IsLoopback() {
		return nil
	}
	return newUsageError("--%s=%s is not a loopback address, so it requires --credentials: "+
		"anyone who reached the port could read and change all data. 'kvgate credentials create' makes them", flagName, address)
}

// checkDialAddresses checks addresses that other processes, or this one, connect to.
func checkDialAddresses(flagName string, addresses ...string) error {
	for _, address := range addresses {
		host, port, err := splitAddress(flagName, address)
		if err != nil {
			return err
		}
		if isWildcardHost(host) || port == 0 {
			return newUsageError("--%s=%q: expected a specific host and port", flagName, address)
		}
	}
	return nil
}
