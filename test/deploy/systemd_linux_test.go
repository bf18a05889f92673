package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const systemdDirectory = deployDirectory + "/systemd"

var (
	execStartPattern = regexp.MustCompile(`(?m)^ExecStart=(.*)$`)
	// A match starts at the first octet, because allocateAddress can return 10 in any other.
	exampleAddressPattern = regexp.MustCompile(`(?:^|[^\d.])(10\.[\d.]+|127\.0\.0\.1):`)
)

// startUnit runs the unit's ExecStart with its example configuration, in which edits are replaced.
func (s *site) startUnit(role, secretDirectory string, edits ...string) {
	root := s.TempDir()
	paths := newPathReplacer(root)
	s.linkPath(secretDirectory, filepath.Join(root, "etc/kvgate", role))
	settings := strings.NewReplacer(edits...).Replace(s.readFile(systemdDirectory, role+".yaml"))
	if match := exampleAddressPattern.FindStringSubmatch(settings); match != nil {
		s.Fatalf("%s.yaml has the address %s, which the test does not substitute", role, match[1])
	}
	s.requireNoError(os.WriteFile(filepath.Join(root, "etc/kvgate", role+".yaml"), []byte(paths.Replace(settings)), 0o644))
	execStart := execStartPattern.FindStringSubmatch(s.readFile(systemdDirectory, "kvgate-"+role+".service"))[1]
	s.startProcess(strings.Fields(paths.Replace(execStart)))
}

func TestSystemdUnitsFormACluster(t *testing.T) {
	s := newSite(t)
	hosts := []string{allocateAddress(), allocateAddress(), allocateAddress()}
	gatewayHost, sidecarHost := allocateAddress(), allocateAddress()
	addresses := []string{"10.0.0.1", hosts[0], "10.0.0.2", hosts[1], "10.0.0.3", hosts[2], "10.0.1.1", gatewayHost, "127.0.0.1", sidecarHost}
	for _, host := range hosts {
		s.startUnit("storage", s.secrets+"/storage", append([]string{"listen: 10.0.0.1", "listen: " + host, "zone-a", host}, addresses...)...)
	}
	s.runCommand(binaryPath, "init", "--nodes", strings.Join(hosts, ":7400,")+":7400", "--credentials", s.secrets+"/admin")
	s.startUnit("gateway", s.secrets+"/gateway", addresses...)
	s.runAdminCommand(hosts[0]+":7400", "status", "--wait", "2m")
	s.startUnit("sidecar", s.createSidecarSecret(hosts[0]+":7400"), addresses...)
	s.waitUntil("the sidecar is ready", func() error {
		return s.newCommand([]string{binaryPath, "probe", "http://" + sidecarHost + ":7379/readyz"}).Run()
	})
	s.requireIncrement(sidecarHost, 1)
	// The operator's address, which names a storage node, also serves the data commands.
	s.runAdminCommand(hosts[0]+":7400", "get", "counter", "")
	s.runBackupUnits(hosts[0] + ":7400")
	s.runStandbyUnits(hosts[0] + ":7400")
}

// getWorkerExecLine returns the ExecStart of an instance of a unit, with the variables of the example settingsName and then overrides.
func (s *site) getWorkerExecLine(root, unit, instance, settingsName string, overrides []string) []string {
	variables := regexp.MustCompile(`(?m)^\w+=.*$`).FindAllString(s.readFile(systemdDirectory, settingsName), -1)
	execStart := execStartPattern.FindStringSubmatch(s.readFile(systemdDirectory, unit+"@.service"))[1]
	shell, script, _ := strings.Cut(newPathReplacer(root).Replace(execStart), " -c ")
	expanded := strings.NewReplacer("$$", "$", "%%", "%", "%i", instance, "'", "").Replace(script)
	return slices.Concat([]string{"env"}, variables, overrides, []string{shell, "-c", expanded})
}

// runBackupUnits runs the ExecStart of each worker with the example's variables, and a directory as the location.
func (s *site) runBackupUnits(address string) {
	root, location := s.TempDir(), s.TempDir()
	keyPath := filepath.Join(s.createBackupKey(), "key")
	s.linkPath(s.secrets+"/admin", filepath.Join(root, "etc/kvgate/admin"))
	s.linkPath(filepath.Dir(keyPath), filepath.Join(root, "etc/kvgate/backup"))
	getExecLine := func(unit, instance, location string) []string {
		return s.getWorkerExecLine(root, unit, instance, "backup.env", []string{"KVGATE_ADDRESS=" + address, "BACKUP_LOCATION=" + location})
	}
	continuousLocation := filepath.Join(s.TempDir(), "kvgate")
	for _, instance := range []string{"1", "2"} {
		s.runCommand(getExecLine("kvgate-backup", instance, location)...)
		defer s.startProcess(getExecLine("kvgate-continuous-backup", instance, continuousLocation))()
	}
	s.requireOneBackup(location, keyPath)
	s.waitForContinuousBackup(continuousLocation+"-default", keyPath)
}

func (s *site) waitForContinuousBackup(location, keyPath string) {
	s.waitUntil("every worker of the continuous backup has a base", func() error {
		return s.newCommand([]string{binaryPath, "backup", "verify", location, "--key-file", keyPath}).Run()
	})
}

// createBackupKey returns a directory with the file key.
func (s *site) createBackupKey() string {
	directory := s.TempDir()
	s.runCommand(binaryPath, "backup", "create-key", filepath.Join(directory, "key"))
	return directory
}

func (s *site) requireOneBackup(location, keyPath string) {
	entries, err := os.ReadDir(location)
	if s.requireNoError(err); len(entries) != 1 {
		s.Fatalf("the workers have written entries=%v, expected one backup", entries)
	}
	s.runCommand(binaryPath, "backup", "verify", filepath.Join(location, entries[0].Name()), "--key-file", keyPath)
}

// A panic exits with 2, like an invalid configuration, so no exit code may prevent a restart.
func TestSystemdUnitsRestartAfterEveryExit(t *testing.T) {
	s := newSite(t)
	for _, role := range []string{"storage", "gateway", "sidecar"} {
		unit := s.readFile(systemdDirectory, "kvgate-"+role+".service") + s.readFile(systemdDirectory, "kvgate-.service.d/hardening.conf")
		if !strings.Contains(unit, "\nRestart=always\n") || !strings.Contains(unit, "\nStartLimitIntervalSec=0\n") || strings.Contains(unit, "RestartPreventExitStatus") {
			t.Errorf("the unit of role=%s does not restart its process after every exit:\n%s", role, unit)
		}
	}
}

func TestSystemdAcceptsTheUnitsAsHardened(t *testing.T) {
	if _, err := exec.LookPath("systemd-analyze"); err != nil {
		t.Skip("systemd-analyze is not on PATH")
	}
	s, directory := newSite(t), t.TempDir()
	s.requireNoError(os.CopyFS(directory, os.DirFS(systemdDirectory)))
	for _, role := range []string{"storage", "gateway", "sidecar", "backup@", "continuous-backup@", "standby@"} {
		path := filepath.Join(directory, "kvgate-"+role+".service")
		s.requireNoError(os.WriteFile(path, []byte(strings.ReplaceAll(s.readFile(path), installedPath, binaryPath)), 0o644))
		// An unknown key is only a warning, which names the file.
		if output, err := s.newCommand([]string{"systemd-analyze", "verify", "--man=no", path}).CombinedOutput(); err != nil || strings.Contains(string(output), "kvgate") {
			t.Errorf("verify %s: error=%v\n%s", role, err, output)
		}
		s.runCommand("systemd-analyze", "security", "--offline=yes", "--threshold=15", path)
	}
}
