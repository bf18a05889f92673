package client

import (
	"crypto/tls"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/kiwave/kvgate/internal/transport"
)

// maxRevokedSerials is twice the number that a cluster keeps.
const maxRevokedSerials = 16_384

// revocationList keeps connections, and so the token, from gateways whose certificate is revoked.
type revocationList struct {
	onRevocation func(serials []string)

	mutex   sync.Mutex
	serials map[string]bool
	// connections has the serial number of each open connection's server.
	connections map[*transport.TLSConn]string
}

func newRevocationList(onRevocation func(serials []string)) *revocationList {
	return &revocationList{onRevocation: onRevocation, serials: map[string]bool{}, connections: map[*transport.TLSConn]string{}}
}

// admitServer runs before the token is sent, also for a resumed session.
func (l *revocationList) admitServer(conn *transport.TLSConn, state tls.ConnectionState) error {
	serial := state.PeerCertificates[0].SerialNumber.Text(16)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.serials[serial] {
		return fmt.Errorf("the gateway's certificate serial=%s is revoked", serial)
	}
	l.connections[conn] = serial
	return nil
}

func (l *revocationList) removeConnection(conn *transport.TLSConn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.connections, conn)
}

// addSerials closes the connections that serials revokes. It keeps the earlier serials, because the
// gateway that sent these may lag. Calls must not be concurrent.
func (l *revocationList) addSerials(serials []string) {
	serials = serials[:min(len(serials), maxRevokedSerials)]
	l.mutex.Lock()
	added := slices.DeleteFunc(slices.Clone(serials), func(serial string) bool { return l.serials[serial] })
	if len(added) == 0 {
		l.mutex.Unlock()
		return
	}
	if len(l.serials)+len(added) > maxRevokedSerials {
		// The cluster has dropped the others, whose certificates have expired.
		l.serials, added = map[string]bool{}, serials
	}
	for _, serial := range added {
		l.serials[strings.Clone(serial)] = true
	}
	var revoked []*transport.TLSConn
	for conn, serial := range l.connections {
		if l.serials[serial] {
			revoked = append(revoked, conn)
		}
	}
	known := slices.Sorted(maps.Keys(l.serials))
	l.mutex.Unlock()
	for _, conn := range revoked {
		_ = conn.Close()
	}
	if l.onRevocation != nil {
		l.onRevocation(known)
	}
}
