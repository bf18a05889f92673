package deploy

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/kiwave/kvgate/internal/localcluster"
)

// startStandbySource starts another secure cluster with a row in the namespace "chat". It returns the address of a storage node, and
// the directory of the admin credential.
func (s *site) startStandbySource() (address, credentials string) {
	cluster, err := localcluster.Start(s.ctx, localcluster.Options{
		Binary: binaryPath, DataDir: s.TempDir(), Secure: true, GatewayCount: 1, ShardCount: 2,
	})
	s.requireNoError(err)
	s.Cleanup(func() { _ = cluster.Stop() })
	configPath := filepath.Join(s.TempDir(), "config.yaml")
	s.requireNoError(os.WriteFile(configPath, []byte("namespaces: [default, chat]\n"), 0o600))
	s.runCommand(binaryPath, "config", "apply", configPath, "--cluster", cluster.ManifestPath())
	s.runCommand(binaryPath, "put", "copied", "", "value", "--namespace", "chat", "--cluster", cluster.ManifestPath())
	return cluster.Manifest().Addresses(localcluster.RoleStorage)[0], cluster.Manifest().Security.Credentials
}

func (s *site) waitForStandby(storageAddress string) {
	s.waitUntil("the standby has the row", func() error {
		return s.newCommand([]string{
			binaryPath, "get", "copied", "", "--namespace", "chat", "--address", storageAddress, "--credentials", s.secrets + "/admin",
		}).Run()
	})
}

func (s *site) runStandbyUnits(address string) {
	root := s.TempDir()
	sourceAddress, sourceCredentials := s.startStandbySource()
	s.linkPath(s.secrets+"/admin", filepath.Join(root, "etc/kvgate/admin"))
	s.linkPath(sourceCredentials, filepath.Join(root, "etc/kvgate/source-admin"))
	for _, instance := range []string{"1", "2"} {
		overrides := []string{"KVGATE_ADDRESS=" + address, "STANDBY_SOURCE=" + sourceAddress}
		defer s.startProcess(s.getWorkerExecLine(root, "kvgate-standby", instance, "standby.env", overrides))()
	}
	s.waitForStandby(address)
}

func (k *kubernetes) runStandby() {
	sourceAddress, sourceCredentials := k.startStandbySource()
	k.directoryBySecret["kvgate-source-admin"] = sourceCredentials
	workers := k.renderWorkloads("standby")[0]
	for index := range workers.Spec.Replicas {
		workers.Spec.Template.Metadata.Labels["apps.kubernetes.io/pod-index"] = fmt.Sprint(index)
		worker := k.createPod(workers)
		line := worker.getExecLine(worker.Args...)
		for position, argument := range line {
			if strings.HasPrefix(argument, "--from=") {
				line[position] = "--from=" + sourceAddress
			}
		}
		defer k.startProcess(line)()
	}
	k.waitForStandby(k.addressByHost["kvgate-storage-a-0.kvgate-storage"] + ":7400")
}
