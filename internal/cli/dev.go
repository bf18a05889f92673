package cli

import (
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/kiwave/kvgate/internal/localcluster"
)

const (
	defaultDevDirectory = ".kvgate"
	defaultDevBasePort  = 7400
)

func newDevCommand() *cobra.Command {
	// `go run` deletes its executable on exit, and the manifest's commands must outlast it.
	options := localcluster.Options{CopyBinary: true}
	var output outputFlag
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster",
		Long: "Run a cluster on loopback, each node in its own process, until SIGINT or SIGTERM. An existing\n" +
			"data directory is reopened with its data and its original layout. Nodes that exit are not\n" +
			"restarted; cluster.json in the data directory has the command of each." + environmentHelp,
		Example: "  kvgate dev\n  kvgate dev --storage 6 --gateways 12 --data-dir /tmp/large --base-port 8400",
		Args:    cobra.NoArgs,
		PreRunE: applyEnvironment,
		RunE:    func(command *cobra.Command, _ []string) error { return runDev(command, options, output) },
	}
	flags := command.Flags()
	flags.IntVar(&options.StorageCount, "storage", localcluster.DefaultStorageCount, "number of storage nodes, at least 3")
	flags.IntVar(&options.GatewayCount, "gateways", localcluster.DefaultGatewayCount, "number of gateways")
	flags.IntVar(&options.SidecarCount, "sidecars", 1, "number of sidecars, which serve the Redis protocol")
	flags.IntVar(&options.ShardCount, "shards", 0, "number of data shards (default 4 per storage node)")
	flags.StringVar(&options.DataDir, "data-dir", defaultDevDirectory, "directory of the data, the logs and cluster.json")
	flags.BoolVar(&options.Secure, "secure", false, "use TLS and authentication, with credentials that are created in the data directory")
	flags.IntVar(&options.BasePort, "base-port", defaultDevBasePort, "first of the consecutive ports; 0 finds free ones")
	output.registerOutput(command)
	return command
}

func runDev(command *cobra.Command, options localcluster.Options, output outputFlag) (err error) {
	if err := options.Validate(); err != nil {
		return usageError{err}
	}
	ctx, stop := notifyOnTermination(command.Context())
	defer stop()
	// Signals must be handled even if nothing reads the output.
	stdout, stderr := newLogWriter(command.OutOrStdout()), newLogWriter(command.ErrOrStderr())
	defer stdout.Close()
	defer stderr.Close()
	if options.Binary, err = os.Executable(); err != nil {
		return err
	}
	options.OnExit = func(node localcluster.NodeInfo, exitStatus string) {
		fmt.Fprintf(stderr, "%s exited (%s) and is not restarted. Its log is %s\n", node.Name, exitStatus, node.LogFile)
	}
	options.OnSlowStart = func(cause error) { fmt.Fprintf(stderr, "Still waiting: %v\n", cause) }
	fmt.Fprintf(stderr, "Starting the cluster in %s\n", options.DataDir)
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	layout := cluster.Layout()
	for name, recorded := range map[string]int{
		"storage": layout.StorageCount, "gateways": layout.GatewayCount, "shards": layout.ShardCount, "base-port": layout.BasePort,
	} {
		if requested, _ := command.Flags().GetInt(name); command.Flags().Changed(name) && requested != 0 && requested != recorded {
			fmt.Fprintf(stderr, "Ignoring --%s=%d: the cluster in %s was created with %d\n", name, requested, options.DataDir, recorded)
		}
	}
	var instructions strings.Builder
	printDevInstructions(&instructions, cluster, options.DataDir)
	_ = output.printResult(stdout, cluster.Manifest(), instructions.String()) // The cluster runs even if nothing reads stdout.
	<-ctx.Done()
	fmt.Fprintf(stderr, "Stopping the cluster. Its data stays in %s\n", options.DataDir)
	return cluster.Stop()
}

func printDevInstructions(output io.Writer, cluster *localcluster.Cluster, dataDirectory string) {
	nodes := cluster.Manifest().Nodes
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nNAME\tPID\tADDRESS\tADMIN\tHTTP")
	for _, node := range nodes {
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\n", node.Name, node.PID, node.Address, node.AdminAddress, node.HTTPAddress)
	}
	_ = table.Flush()
	gateway := nodes[cluster.Layout().StorageCount]
	fmt.Fprintf(output, "\nThe cluster is ready; %s describes it. Press Ctrl-C to stop it.\nIn another terminal:\n\n", cluster.ManifestPath())
	request, files := "curl http://", cluster.Manifest().Security
	if files.TokenFile != "" {
		// The header goes through stdin, which keeps the token off the command line.
		request = fmt.Sprintf("sed 's/^/Authorization: Bearer /' %s |\n    curl --header @- --cacert %s https://", files.TokenFile, files.CAFile)
	}
	if dataDirectory != defaultDevDirectory && files.TokenFile != "" {
		fmt.Fprintf(output, "  export %s=%s\n", "KVGATE_CLUSTER", cluster.ManifestPath())
	} else if dataDirectory != defaultDevDirectory {
		fmt.Fprintf(output, "  export %s=%s\n", "KVGATE_ADDRESS", gateway.Address)
	}
	fmt.Fprintf(output, `  kvgate put user:42 theme dark
  kvgate get user:42 theme
  kvgate status
  kvgate dashboard
  %s%s/v1/kv/default/user:42/theme
`, request, gateway.HTTPAddress)
	if host, port, err := net.SplitHostPort(nodes[len(nodes)-1].RedisAddress); err == nil {
		redisCLI := "redis-cli"
		if files.TokenFile != "" {
			redisCLI = fmt.Sprintf("REDISCLI_AUTH=$(cat %s) \\\n    redis-cli --tls --cacert %s", files.TokenFile, files.CAFile)
		}
		fmt.Fprintf(output, "  %s -h %s -p %s hgetall user:42\n", redisCLI, host, port)
	}
}
