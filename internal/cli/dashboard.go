package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/admin"
	"github.com/kiwave/kvgate/internal/adminclient"
	"github.com/kiwave/kvgate/internal/dashboard"
	"github.com/kiwave/kvgate/internal/localcluster"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/transport"
	"github.com/kiwave/kvgate/internal/wire"
)

const dashboardReadTimeout = 10 * time.Second

func newDashboardCommand() *cobra.Command {
	var flags clientFlags
	var listen string
	command := &cobra.Command{
		Use:   "dashboard",
		Short: "Serve the live dashboard on this machine",
		Long: "Serve the live dashboard on loopback, and print its URL. The command presents the admin certificate, so a\n" +
			"browser needs none. The URL contains a secret. --address may name gateways or storage nodes.",
		Example: `  kvgate dashboard
  kvgate dashboard --address gateway.internal:7406 --credentials secrets/admin`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return flags.serveDashboard(command, listen) },
	}
	flags.register(command)
	command.Flags().StringVar(&listen, "listen", "127.0.0.1:0", "loopback host:port of the dashboard; port 0 selects a free one")
	return command
}

func (f *clientFlags) serveDashboard(command *cobra.Command, listen string) error {
	ctx, stop := notifyOnTermination(command.Context())
	defer stop()
	pool, addresses, err := f.openAdminPool(localcluster.RoleStorage)
	if err != nil {
		return err
	}
	defer pool.Close()
	// The monitor certificate can read the status but no gateway's telemetry, which contains keys.
	if _, err := security.Load(f.files.Credentials, security.RoleAdmin); err != nil {
		return usageError{err}
	}
	checkContext, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	if _, _, err := adminclient.SelectCluster(checkContext, pool, addresses, &f.selector); err != nil {
		return newUnreachableError(err)
	}
	fetchStatus := func(ctx context.Context) (*wire.ClusterStatus, error) {
		return adminclient.FetchClusterStatus(ctx, pool, addresses, f.selector.ClusterID)
	}
	listener, err := listenOnLoopback(listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	handler := dashboard.New(dashboard.Config{FetchStatus: fetchStatus, Network: pool.Network()})
	defer handler.Close()

	// Other users of the machine, and pages that resolve their own name to it, can reach loopback too.
	secretPath := "/" + rand.Text()
	url := fmt.Sprintf("http://%s%s/", listener.Addr(), secretPath)
	if err := f.printResult(command.OutOrStdout(), map[string]string{"url": url}, "The dashboard is at "+url); err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.Handle("GET "+secretPath+"/", http.StripPrefix(secretPath, handler))
	server := &http.Server{Handler: mux, ReadTimeout: dashboardReadTimeout}
	listener = admin.LimitServer(server, transport.RetryAccepts(listener, slog.Default()))
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func listenOnLoopback(address string) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil || !resolved.IP.IsLoopback() {
		return nil, newUsageError("--listen=%q is not a loopback host:port; to view the dashboard from elsewhere, forward its port with ssh -L", address)
	}
	return net.Listen("tcp", resolved.String())
}
