package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kiwave/kvgate/internal/admin"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/controller"
	"github.com/kiwave/kvgate/internal/fdlimit"
	"github.com/kiwave/kvgate/internal/storage"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/transport/eventloop"
	"github.com/kiwave/kvgate/internal/utilization"
	"github.com/kiwave/kvgate/internal/wire"
)

const (
	// minReopenDelay bounds the rate of quarantines if every new identity fails too.
	minReopenDelay = 250 * time.Millisecond
	// maxReopenDelay bounds how long a node stays down after its disk has space again.
	maxReopenDelay = 5 * time.Second
	// transferTimeout bounds the wait for other nodes to take over the leaderships at shutdown. It
	// expires when a whole cluster stops, because the nodes then pass the leaderships around.
	transferTimeout = 500 * time.Millisecond
	// storageDrainTimeout is short because long polls are always outstanding, and because a
	// draining node still holds leaderships that it cannot serve.
	storageDrainTimeout = 250 * time.Millisecond
)

// StorageConfig configures StartStorage.
type StorageConfig struct {
	storage.Config
	Security
	// Controller holds the controller's tuning. Its Node, Network and Logger are set by StartStorage.
	Controller controller.Config
	// ListenAddress and Config.Address each default to the other.
	ListenAddress string
	// AdminAddress is where the admin server listens. Empty means none.
	AdminAddress string
}

// Storage is a running storage process: a storage node, a controller service and their server.
// When the node is retired, finds its data corrupt or runs out of space, all three are replaced in place.
type Storage struct {
	lifecycle
	config     StorageConfig
	registerer scopedRegisterer
	// current is nil while the node reopens and after it has stopped.
	current atomic.Pointer[storageInstance]

	stopOnce sync.Once
	stopping chan struct{}
	// closeErr is set by the supervisor before it returns.
	closeErr error
}

// storageInstance is one run of storage.Node.
type storageInstance struct {
	node       *storage.Node
	controller *controller.Service
	server     *transport.Server
}

// StartStorage opens the data directory and starts to serve.
func StartStorage(config StorageConfig) (*Storage, error) {
	s := &Storage{config: config, stopping: make(chan struct{})}
	s.initialize(&s.config.Network, &s.config.Logger, config.Security)
	s.config.OnConfig = s.credentials.SetPolicy
	gatherer := s.prepareMetrics(config.AdminAddress, &s.config.Registerer)
	if s.config.Registerer != nil {
		s.registerer.Registerer = s.config.Registerer
		s.config.Registerer = &s.registerer
	}
	err := s.startAdmin(config.AdminAddress, admin.Config{CheckReady: s.checkReady, FetchStatus: s.fetchStatus, Gatherer: gatherer})
	if err == nil {
		err = s.openInstance()
	}
	if err != nil {
		s.finish()
		return nil, err
	}
	s.startUtilizationMeter(s.registerer.Registerer, utilization.Sources{
		ReadCPUTime: config.ReadCPUTime, CPUCount: config.CPUCount, GetAdmissionUtilization: s.getAdmissionUtilization,
	})
	s.goroutines.Go(s.superviseInstance)
	s.goroutines.Go(func() { s.checkPeerReleases(s.lifetime) })
	return s, nil
}

// Address returns the advertised address.
func (s *Storage) Address() string {
	return s.config.Address
}

// Node returns the current storage node, or nil while it reopens and after it has stopped.
func (s *Storage) Node() *storage.Node {
	if instance := s.current.Load(); instance != nil {
		return instance.node
	}
	return nil
}

func (s *Storage) getAdmissionUtilization(now time.Time) float64 {
	if node := s.Node(); node != nil {
		return node.GetAdmissionUtilization(now)
	}
	return 0
}

// Ready reports whether the node belongs to a cluster and none of its replicas is recovering.
func (s *Storage) Ready() bool {
	return s.checkReady() == nil
}

// Shutdown transfers the node's leaderships, gives the requests in progress a short time to finish,
// then closes the node.
func (s *Storage) Shutdown(ctx context.Context) error {
	if instance := s.current.Load(); instance != nil {
		transferCtx, cancelTransfer := context.WithTimeout(ctx, transferTimeout)
		defer cancelTransfer()
		instance.node.TransferLeaderships(transferCtx)
		ctx, cancel := context.WithTimeout(ctx, storageDrainTimeout)
		defer cancel()
		_ = instance.server.Shutdown(ctx) // A timeout is the normal outcome; see storageDrainTimeout.
	}
	return s.Close()
}

// Close drops every connection and closes the node.
func (s *Storage) Close() error {
	s.stopOnce.Do(func() { close(s.stopping) })
	s.finish()
	return s.closeErr
}

// openInstance listens before it opens the node, so that a second process with the same flags fails
// without touching the disk.
func (s *Storage) openInstance() error {
	listener, address, err := listen(s.network, "listen", cmp.Or(s.config.ListenAddress, s.config.Address))
	if err != nil {
		return err
	}
	// Only the first call writes, before any other goroutine can read the fields.
	if s.config.ListenAddress != address {
		s.config.ListenAddress = address
	}
	if s.config.Address == "" {
		s.config.Address = address
	}
	instance := &storageInstance{}
	nodeConfig := s.config.Config
	nodeConfig.Loops = eventloop.NewGroup()
	if instance.node, err = storage.Open(nodeConfig); err != nil {
		_ = listener.Close()
		s.registerer.unregisterAll()
		return fmt.Errorf("open data-dir=%s: %w", s.config.DataDir, err)
	}
	controllerConfig := s.config.Controller
	controllerConfig.Node, controllerConfig.Network, controllerConfig.Logger = instance.node, s.network, s.logger
	controllerConfig.NodeName, controllerConfig.Registerer = s.config.Name, s.config.Registerer
	instance.controller = controller.Start(controllerConfig)
	maxConnections := fdlimit.StoragePort.GetCount()
	instance.server = transport.NewServer(instance.handleCall, transport.ServerOptions{
		MaxConnections: maxConnections, ReservedConnections: maxConnections / 4,
		ResponsePool: instance.node.Limiter().Responses, KeepsSlowPeers: true, Loops: nodeConfig.Loops, Logger: s.logger,
	})
	registerFrameMetrics(s.config.Registerer, instance.server)
	s.current.Store(instance)
	s.startServing(instance.server.Serve, listener)
	return nil
}

func (s *Storage) closeInstance() error {
	instance := s.current.Swap(nil)
	instance.server.Close()
	instance.controller.Close()
	s.registerer.unregisterAll()
	return instance.node.Close()
}

// superviseInstance owns the current instance: it alone closes and replaces it.
func (s *Storage) superviseInstance() {
	for {
		node := s.Node()
		select {
		case <-s.stopping:
			s.closeErr = s.closeInstance()
			return
		case <-node.Done():
		}
		switch cause := node.Err(); {
		case errors.Is(cause, storage.ErrRejoin):
			s.logger.Warn("quarantining the data and rejoining with a new identity", "cause", cause)
		case storage.IsOutOfSpace(cause):
			s.logger.Warn("the disk is full; the node reopens once it has free space", "cause", cause)
		default:
			// The failure is published first, because closing can block on a failed disk.
			s.fail(fmt.Errorf("the storage node stopped: %w", cause))
			s.closeErr = s.closeInstance()
			return
		}
		if err := s.closeInstance(); err != nil {
			s.logger.Warn("closing the storage node failed", "error", err)
		}
		if !s.reopenInstance() {
			return
		}
	}
}

// reopenInstance retries for as long as the disk is full. It returns false if the process stops or fails.
func (s *Storage) reopenInstance() bool {
	for delay := minReopenDelay; ; delay = min(2*delay, maxReopenDelay) {
		select {
		case <-s.stopping:
			return false
		case <-time.After(delay):
		}
		err := s.openInstance()
		if err == nil {
			return true
		}
		if !storage.IsOutOfSpace(err) {
			s.fail(err)
			return false
		}
	}
}

func (i *storageInstance) handleCall(call *transport.Call) {
	switch call.Method {
	case wire.Method_METHOD_JOIN, wire.Method_METHOD_CLUSTER_ADMIN, wire.Method_METHOD_CLUSTER_STATUS, wire.Method_METHOD_RELAY:
		i.controller.Handle(call)
	default:
		i.node.Handle(call)
	}
}

func (s *Storage) checkReady() error {
	switch node := s.Node(); {
	case node == nil:
		return errors.New("the storage node is not open")
	case node.ClusterState() == nil:
		return errors.New("the node belongs to no cluster yet; it waits for `kvgate init` or for its seeds")
	case !node.Ready():
		return errors.New("the node has replicas that are recovering")
	}
	return nil
}

// fetchStatus never reports full replication from a node that is not ready, because operators gate
// rolling restarts on that count.
func (s *Storage) fetchStatus(ctx context.Context) (*wire.ClusterStatus, error) {
	notReady := s.checkReady()
	if notReady != nil && s.Node() == nil {
		return nil, notReady
	}
	status, err := adminclient.FetchStatus(ctx, s.statusPool, []string{s.config.Address})
	if notReady != nil && (err != nil || status.UnderReplicatedShardCount == 0) {
		return nil, errors.Join(notReady, err)
	}
	return status, err
}
