package httptarget

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strconv"

	"github.com/kiwave/kvgate/internal/wire"
)

const (
	relayClientHeader  = "Bench-Client"
	relayGatewayHeader = "Bench-Gateway"
	relayIdleLimit     = 4096
)

// relayScript sends each request on through its client's http.Agent, and exits when its stdin closes.
const relayScript = `
const http = require("http"), net = require("net"), tls = require("tls"), [maxFreeSockets, caFile, ...gateways] = process.argv.slice(1), agents = {};
const secureContext = caFile && tls.createSecureContext({ca: require("fs").readFileSync(caFile)});
const connect = options => caFile ? tls.connect({...options, secureContext, servername: "` + wire.GatewayServerName + `"}).setNoDelay() : net.connect(options);
const createConnection = () => { const url = new URL("tcp://" + gateways[Math.floor(Math.random() * gateways.length)]); return connect({host: url.hostname, port: url.port, noDelay: true}); };
http.createServer({keepAliveTimeout: 0}, (request, response) => {
  const agent = agents[request.headers["bench-client"]] ??= Object.assign(new http.Agent({keepAlive: true, maxFreeSockets: Number(maxFreeSockets)}), {createConnection});
  request.pipe(http.request({agent, method: request.method, path: request.url, headers: request.headers}, reply => reply.on("error", () => response.destroy())
    .pipe(response.writeHead(reply.statusCode, {"bench-gateway": reply.socket.remoteAddress + ":" + reply.socket.remotePort}))).on("error", () => response.destroy()));
}).listen({host: "127.0.0.1", port: 0, backlog: 4096}, function () { console.log(String(this.address().port)); });
process.stdin.on("end", () => process.exit()).resume();`

// nodeRelay is a Node.js process that holds the connection pools of some clients.
type nodeRelay struct {
	command   *exec.Cmd
	transport *http.Transport
}

// startNodeRelay returns once the relay listens. The end of ctx stops it. A caFile enables TLS.
func startNodeRelay(ctx context.Context, gatewayAddresses []string, maxIdleConnections int, caFile string) (*nodeRelay, error) {
	command := exec.CommandContext(ctx, "node", append([]string{"--eval", relayScript, strconv.Itoa(maxIdleConnections), caFile}, gatewayAddresses...)...)
	command.Stderr = os.Stderr
	_, stdinErr := command.StdinPipe()
	stdout, stdoutErr := command.StdoutPipe()
	if err := errors.Join(stdinErr, stdoutErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("burst.http.node_processes needs Node.js: %w", err)
	}
	var port string
	if _, err := fmt.Fscanln(stdout, &port); err != nil {
		return nil, errors.Join(fmt.Errorf("read the port of the Node.js relay: %w", err), command.Process.Kill(), command.Wait())
	}
	return &nodeRelay{command: command, transport: &http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", "127.0.0.1:"+port)
		},
		MaxIdleConnsPerHost: relayIdleLimit, DisableCompression: true,
	}}, nil
}

func (r *nodeRelay) waitForExit() {
	_ = r.command.Wait() // The error is the signal that ended it.
}
