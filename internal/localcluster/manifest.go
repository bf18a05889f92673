package localcluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/kiwave/kvgate/internal/atomicfile"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/wire"
)

// ManifestFileName is the name of the manifest inside a cluster's data directory.
const ManifestFileName = "cluster.json"

// The values of NodeInfo.Role.
const (
	RoleStorage = "storage"
	RoleGateway = "gateway"
	RoleSidecar = "sidecar"
)

// Manifest describes a running cluster. Its JSON form is a public interface.
type Manifest struct {
	// ClusterID tells this cluster from one that takes over its ports. It is 0 in the file of an earlier release.
	ClusterID wire.ClusterID `json:"cluster_id,omitempty"`
	Nodes     []NodeInfo     `json:"nodes"`
	// Security has the paths of a secure cluster's admin credential and token, never their content.
	Security security.Files `json:"security,omitzero"`
}

// NodeInfo describes one process.
type NodeInfo struct {
	Name         string `json:"name"`
	Role         string `json:"role"`
	Zone         string `json:"zone"`
	PID          int    `json:"pid"`
	Address      string `json:"address"`
	AdminAddress string `json:"admin_address"`
	HTTPAddress  string `json:"http_address,omitempty"`
	RedisAddress string `json:"redis_address,omitempty"`
	DataDir      string `json:"data_dir,omitempty"`
	LogFile      string `json:"log_file,omitempty"`
	// Command starts the node again. It depends on no environment variable or working directory.
	Command []string `json:"command"`
}

// SetAddress changes Address, and the flags of Command that have it. The seeds stay.
func (n *NodeInfo) SetAddress(address string) {
	n.Command = slices.Clone(n.Command)
	for index := 1; index < len(n.Command); index++ {
		if flag := n.Command[index-1]; flag == "--listen" || flag == "--advertise" {
			n.Command[index] = address
		}
	}
	n.Address = address
}

// ReadManifest parses the cluster.json file at path.
func ReadManifest(path string) (*Manifest, error) {
	manifest := &Manifest{}
	if err := readJSONFile(path, manifest); err != nil {
		return nil, err
	}
	if len(manifest.Nodes) == 0 {
		return nil, fmt.Errorf("manifest %s lists no nodes", path)
	}
	return manifest, nil
}

// WriteFile atomically replaces the cluster.json file at path.
func (m *Manifest) WriteFile(path string) error {
	return writeJSONFile(path, m)
}

// Addresses returns the binary protocol addresses of the nodes with role.
func (m *Manifest) Addresses(role string) []string {
	var addresses []string
	for _, node := range m.Nodes {
		if node.Role == role {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

func readJSONFile(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

func writeJSONFile(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return replaceFile(path, bytes.NewReader(append(data, '\n')), 0o644)
}

// replaceFile atomically and durably replaces path. The caller holds the data directory's lock.
func replaceFile(path string, content io.Reader, mode os.FileMode) error {
	return atomicfile.Replace(path, func(file *os.File) error {
		_, err := io.Copy(file, content)
		return errors.Join(err, file.Chmod(mode))
	})
}
