package scenario

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/kiwave/kvgate/client"
	"github.com/kiwave/kvgate/internal/bench/distributed"
	"github.com/kiwave/kvgate/internal/security"
	"github.com/kiwave/kvgate/internal/transport"
)

// GenerateOptions are the settings of one generator of a distributed run.
type GenerateOptions struct {
	// Name is the scenario's name or path, for the report.
	Name         string
	Seed         uint64
	Index, Count int
	Start        time.Time
	// Seeds are addresses of gateways, and AdminAddresses those of all servers' admin endpoints.
	Seeds, AdminAddresses []string
	// ClockReferences are addresses of gateways, equal in all generators. The default is Seeds.
	ClockReferences []string
	Security        security.Files
	OutputPath      string
	Progress        io.Writer
}

// Generate runs one generator's share of spec. It writes the result file also if the run fails.
func Generate(ctx context.Context, spec *Spec, options GenerateOptions) error {
	switch {
	case spec.Distributed == nil:
		return fmt.Errorf("scenario %s has kind=%s, expected distributed", options.Name, spec.Kind)
	case options.Count < 1 || options.Count > distributed.MaxGeneratorCount:
		return fmt.Errorf("count=%d must be from 1 to %d", options.Count, distributed.MaxGeneratorCount)
	case options.Index < 0 || options.Index >= options.Count:
		return fmt.Errorf("index=%d must be from 0 to count-1=%d", options.Index, options.Count-1)
	}
	parameters, err := yaml.Marshal(spec)
	if err != nil {
		return err
	}
	credentials, err := options.Security.LoadCredentials()
	if err != nil {
		return err
	}
	generator := distributed.Generator{
		Run: distributed.Run{
			Name: options.Name, Parameters: string(parameters), Seed: options.Seed,
			GeneratorCount: options.Count, StartUnixMs: options.Start.UnixMilli(),
		},
		Plan: *spec.buildPlan(), Index: options.Index, Progress: options.Progress,
		Client:   client.Config{Seeds: options.Seeds, Tenant: "kvbench-", Namespace: spec.Workload.GetNamespace().Name},
		Observer: distributed.Observer{Addresses: options.AdminAddresses, Credentials: credentials},
	}
	if err := options.Security.ConfigureClient(&generator.Client); err != nil {
		return err
	}
	if generator.Clocks.Addresses = options.ClockReferences; len(options.ClockReferences) == 0 {
		generator.Clocks.Addresses = options.Seeds
	}
	if generator.Clocks.Network, err = newProbeNetwork(options.Security, credentials); err != nil {
		return err
	}
	result, err := generator.Generate(ctx)
	return errors.Join(err, result.WriteFile(options.OutputPath))
}

// newProbeNetwork authenticates with credentials, or with the token if there are none.
func newProbeNetwork(files security.Files, credentials *security.Credentials) (transport.Network, error) {
	if credentials != nil || files.CAFile == "" {
		return credentials.SecureNetwork(transport.TCP), nil
	}
	access, err := files.NewTenantAccess(nil)
	return transport.NewTLSNetwork(transport.TCP, transport.TLSOptions{GetClientCredentials: func() (*tls.Config, string, error) {
		token, err := transport.ReadTokenFile(files.TokenFile)
		return access.TLS, token, err
	}}), err
}
