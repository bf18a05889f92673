package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kiwave/kvgate/internal/atomicfile"
)

const (
	authorityDirectoryName = "authority"
	// Each has a certificate and its key, so that one rename changes the authority.
	currentAuthorityName = "current.pem"
	nextAuthorityName    = "next.pem"
)

// Store is the operator's directory: the authority's key, ca.crt, and one subdirectory per issued
// certificate. A machine gets a copy of only the subdirectory that it needs.
type Store string

// IssuedCertificate is one subdirectory of a Store.
type IssuedCertificate struct {
	Identity
	Certificate *x509.Certificate
}

// Directory returns the credentials directory of the certificate with name. Create names each
// certificate after its role.
func (s Store) Directory(name string) string { return filepath.Join(string(s), name) }

// CAFile returns the path of the trusted authorities, which clients need.
func (s Store) CAFile() string { return filepath.Join(string(s), CAFileName) }

func (s Store) getAuthorityPath(name string) string {
	return filepath.Join(string(s), authorityDirectoryName, name)
}

// Create makes an authority and one certificate per role, of which the sidecar's lacks hosts. The store appears
// whole or not at all. If its directory exists and is not empty, the error matches fs.ErrExist.
func (s Store) Create(hosts []string, expiresAt time.Time) error {
	target := filepath.Clean(string(s))
	if entries, _ := os.ReadDir(target); len(entries) > 0 {
		return fmt.Errorf("directory=%s is not empty: %w", s, fs.ErrExist)
	}
	if err := os.MkdirAll(filepath.Dir(target), 0o755); err != nil {
		return err
	}
	temporary, err := os.MkdirTemp(filepath.Dir(target), ".credentials-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(temporary)
	staged := Store(temporary)
	if err := errors.Join(staged.createAuthority(currentAuthorityName), staged.trustAuthorities(currentAuthorityName)); err != nil {
		return err
	}
	for _, role := range Roles {
		request := CertificateRequest{Identity{role, string(role)}, hosts, expiresAt}
		if role == RoleSidecar {
			// A tenant holds this key, and could pose as the gateways to the HTTPS clients of the others.
			request.Hosts = nil
		}
		if err := staged.Issue(request); err != nil {
			return err
		}
	}
	if info, err := os.Lstat(target); err == nil && info.IsDir() {
		_ = os.Remove(target) // It is empty, or the rename fails.
	}
	return renameDurably(temporary, target)
}

func (s Store) createAuthority(name string) error {
	content, err := generateAuthority()
	if err != nil {
		return err
	}
	return WriteSecretFile(s.getAuthorityPath(name), content)
}

func (s Store) loadAuthority(name string) (*tls.Certificate, error) {
	content, err := readSecretFile(s.getAuthorityPath(name))
	if err != nil {
		return nil, fmt.Errorf("directory=%s has no usable authority: %w", s, err)
	}
	authority, err := tls.X509KeyPair(content, content)
	return &authority, err
}

// Issue writes a new key and certificate to Directory(request.Name), in place of earlier ones of the same role.
func (s Store) Issue(request CertificateRequest) error {
	if err := request.validate(); err != nil {
		return err
	}
	if existing, err := s.readIssued(request.Name); err == nil && existing.Role != request.Role {
		return fmt.Errorf("name=%q already has role=%s, expected %s", request.Name, existing.Role, request.Role)
	}
	authority, err := s.loadAuthority(currentAuthorityName)
	if err != nil {
		return err
	}
	trusted, err := os.ReadFile(s.CAFile())
	if err != nil {
		return err
	}
	certificatePEM, keyPEM, err := generateCertificate(request.buildTemplate(), authority)
	if err != nil {
		return err
	}
	directory := s.Directory(request.Name)
	return errors.Join(
		replaceFile(filepath.Join(directory, CAFileName), trusted, 0o644),
		WriteSecretFile(filepath.Join(directory, KeyFileName), keyPEM),
		replaceFile(filepath.Join(directory, CertificateFileName), certificatePEM, 0o644),
	)
}

// Renew issues the named certificates again, or all if names is empty, with new keys and the same hosts.
func (s Store) Renew(names []string, expiresAt time.Time) error {
	issued, err := s.List()
	if err != nil {
		return err
	}
	for _, name := range names {
		if !slices.ContainsFunc(issued, func(entry IssuedCertificate) bool { return entry.Name == name }) {
			return fmt.Errorf("directory=%s has no certificate with name=%q", s, name)
		}
	}
	for _, entry := range issued {
		if len(names) == 0 || slices.Contains(names, entry.Name) {
			if err := s.Issue(CertificateRequest{entry.Identity, listHosts(entry.Certificate), expiresAt}); err != nil {
				return err
			}
		}
	}
	return nil
}

// List returns the issued certificates, sorted by name.
func (s Store) List() (issued []IssuedCertificate, err error) {
	if _, err := os.Stat(s.getAuthorityPath(currentAuthorityName)); err != nil {
		return nil, fmt.Errorf("directory=%s was not made by 'kvgate credentials create': %w", s, err)
	}
	entries, err := os.ReadDir(string(s))
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if !entry.IsDir() {
			continue
		}
		// A copy under another name, such as a backup, is not maintained.
		if found, err := s.readIssued(entry.Name()); err == nil && found.Name == entry.Name() {
			issued = append(issued, found)
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return issued, nil
}

func (s Store) readIssued(name string) (IssuedCertificate, error) {
	certificates, err := ReadCertificates(filepath.Join(s.Directory(name), CertificateFileName))
	if err != nil {
		return IssuedCertificate{}, err
	}
	identity, err := ParseIdentity(certificates[0])
	return IssuedCertificate{identity, certificates[0]}, err
}

// AddAuthority is step 1 of a rotation: every ca.crt also trusts a new authority. Each step can be
// repeated, and must reach every machine before the next one starts.
func (s Store) AddAuthority() error {
	isOldTrusted, err := s.trustsReplacedAuthority()
	if err != nil {
		return err
	}
	if isOldTrusted {
		return errors.New("the previous rotation is not finished; run its step 'finish' first")
	}
	if !s.hasNextAuthority() {
		if err := s.createAuthority(nextAuthorityName); err != nil {
			return err
		}
	}
	return s.trustAuthorities(currentAuthorityName, nextAuthorityName)
}

// SwitchAuthority is step 2: the new authority replaces the old one, and signs every certificate again.
func (s Store) SwitchAuthority(expiresAt time.Time) error {
	isOldTrusted, err := s.trustsReplacedAuthority()
	switch {
	case err != nil:
		return err
	case s.hasNextAuthority():
		if err := renameDurably(s.getAuthorityPath(nextAuthorityName), s.getAuthorityPath(currentAuthorityName)); err != nil {
			return err
		}
	case !isOldTrusted:
		return errors.New("there is no new authority; run the step 'add' first")
	}
	return s.Renew(nil, expiresAt)
}

// FinishRotation is step 3: every ca.crt trusts only the new authority.
func (s Store) FinishRotation() error {
	authority, authorityErr := s.loadAuthority(currentAuthorityName)
	issued, listErr := s.List()
	if err := errors.Join(authorityErr, listErr); err != nil {
		return err
	}
	if s.hasNextAuthority() || slices.ContainsFunc(issued, func(entry IssuedCertificate) bool { return entry.Certificate.CheckSignatureFrom(authority.Leaf) != nil }) {
		return errors.New("the old authority still signs certificates; run the step 'switch' first")
	}
	return s.trustAuthorities(currentAuthorityName)
}

func (s Store) hasNextAuthority() bool {
	_, err := os.Stat(s.getAuthorityPath(nextAuthorityName))
	return err == nil
}

// trustsReplacedAuthority reports whether a rotation is between its steps 2 and 3.
func (s Store) trustsReplacedAuthority() (bool, error) {
	trusted, err := ReadCertificates(s.CAFile())
	return len(trusted) > 1 && !s.hasNextAuthority(), err
}

// trustAuthorities rewrites every ca.crt.
func (s Store) trustAuthorities(names ...string) error {
	var trusted []byte
	for _, name := range names {
		authority, err := s.loadAuthority(name)
		if err != nil {
			return err
		}
		trusted = append(trusted, encodeCertificate(authority.Leaf.Raw)...)
	}
	issued, err := s.List()
	for _, entry := range issued {
		err = errors.Join(err, replaceFile(filepath.Join(s.Directory(entry.Name), CAFileName), trusted, 0o644))
	}
	return errors.Join(err, replaceFile(s.CAFile(), trusted, 0o644))
}

// WriteSecretFile atomically replaces path with a file that only its owner can read.
func WriteSecretFile(path string, content []byte) error { return replaceFile(path, content, 0o600) }

func replaceFile(path string, content []byte, mode fs.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return atomicfile.Replace(path, func(file *os.File) error {
		_, err := file.Write(content)
		return errors.Join(err, file.Chmod(mode))
	})
}

func renameDurably(source, target string) error {
	if err := os.Rename(source, target); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(filepath.Dir(target))
}
