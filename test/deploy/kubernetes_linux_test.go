package deploy

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"
)

// workload has the fields of a StatefulSet, Deployment or Job that decide what a pod runs.
type workload struct {
	Kind     string
	Metadata struct{ Name string }
	Spec     struct {
		ServiceName string `yaml:"serviceName"`
		// JobTemplate is that of a CronJob, and Completions that of a Job.
		JobTemplate *workload `yaml:"jobTemplate"`
		Completions int
		Replicas    int
		Template    struct {
			Metadata struct{ Labels map[string]string }
			Spec     struct {
				NodeSelector   map[string]string `yaml:"nodeSelector"`
				InitContainers []container       `yaml:"initContainers"`
				Containers     []container
				Volumes        []struct {
					Name   string
					Secret struct {
						Name string `yaml:"secretName"`
					}
				}
			}
		}
	}
}

type container struct {
	Args []string
	Env  []struct {
		Name, Value string
		ValueFrom   struct {
			FieldRef struct {
				Path string `yaml:"fieldPath"`
			} `yaml:"fieldRef"`
		} `yaml:"valueFrom"`
	}
	Ports []struct {
		Name   string
		Number int `yaml:"containerPort"`
	}
	Mounts []struct {
		Name string
		Path string `yaml:"mountPath"`
	} `yaml:"volumeMounts"`
	Startup   *probe `yaml:"startupProbe"`
	Liveness  *probe `yaml:"livenessProbe"`
	Readiness *probe `yaml:"readinessProbe"`
}

type probe struct {
	Exec    *struct{ Command []string }
	HTTPGet struct{ Scheme, Port, Path string } `yaml:"httpGet"`
}

// kubernetes stands in for the cluster's DNS and Secrets.
type kubernetes struct {
	*site
	addressByHost     map[string]string
	directoryBySecret map[string]string
}

// pod is the kvgate container of a workload, which comes first.
type pod struct {
	container
	address    string
	expandLine func(words []string) []string
}

func (k *kubernetes) renderWorkloads(directory string) (workloads []workload) {
	decoder := yaml.NewDecoder(strings.NewReader(k.runCommand("kubectl", "kustomize", filepath.Join(deployDirectory, "kubernetes", directory))))
	for {
		var object workload
		err := decoder.Decode(&object)
		if errors.Is(err, io.EOF) {
			return workloads
		}
		if k.requireNoError(err); object.Spec.JobTemplate != nil {
			object = *object.Spec.JobTemplate
		}
		if len(object.Spec.Template.Spec.Containers) > 0 {
			workloads = append(workloads, object)
		}
	}
}

func (k *kubernetes) createPod(object workload) *pod {
	template, root, name := object.Spec.Template, k.TempDir(), object.Metadata.Name+"-0"
	created := &pod{container: slices.Concat(template.Spec.InitContainers, template.Spec.Containers)[0], address: allocateAddress()}
	if object.Kind == "StatefulSet" {
		k.addressByHost[name+"."+object.Spec.ServiceName] = created.address
	}
	for _, mount := range created.Mounts {
		for _, volume := range template.Spec.Volumes {
			if volume.Name == mount.Name && volume.Secret.Name != "" {
				k.linkPath(k.directoryBySecret[volume.Secret.Name], root+mount.Path)
			}
		}
	}
	fields := map[string]string{"metadata.name": name, "status.podIP": created.address}
	for key, value := range template.Metadata.Labels {
		fields["metadata.labels['"+key+"']"] = value
	}
	created.expandLine = func(words []string) []string {
		line := strings.Join(words, " ")
		for _, variable := range created.Env {
			line = strings.ReplaceAll(line, "$("+variable.Name+")", fields[variable.ValueFrom.FieldRef.Path])
		}
		line = strings.NewReplacer("=:", "="+created.address+":", "127.0.0.1:", created.address+":").Replace(line)
		for host, address := range k.addressByHost {
			line = strings.ReplaceAll(line, host+":", address+":")
		}
		if strings.Contains(strings.ReplaceAll(line, "--name="+name, ""), "kvgate-") {
			k.Fatalf("%q has a host name that no Service provides", line)
		}
		return strings.Fields(newPathReplacer(root).Replace(line))
	}
	return created
}

// getExecLine returns the command line that runs kvgate with arguments in the container.
func (p *pod) getExecLine(arguments ...string) []string {
	line := []string{"env"}
	for _, variable := range p.Env {
		line = append(line, variable.Name+"="+variable.Value)
	}
	return p.expandLine(slices.Concat(line, []string{installedPath}, arguments))
}

func (k *kubernetes) runProbe(target *pod, check *probe) error {
	if check.Exec != nil {
		if output, err := k.newCommand(target.expandLine(check.Exec.Command)).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	}
	portByName := map[string]int{}
	for _, port := range target.Ports {
		portByName[port.Name] = port.Number
	}
	url := fmt.Sprintf("%s://%s:%d%s", strings.ToLower(check.HTTPGet.Scheme), target.address, portByName[check.HTTPGet.Port], check.HTTPGet.Path)
	request, err := http.NewRequestWithContext(k.ctx, http.MethodGet, url, nil)
	k.requireNoError(err)
	// The kubelet verifies no certificate and presents none.
	response, err := (&http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %d", url, response.StatusCode)
	}
	return nil
}

func (k *kubernetes) waitForProbes(target *pod, checks ...*probe) {
	for _, check := range checks {
		if check != nil {
			k.waitUntil("a probe of "+target.Args[0]+" succeeds", func() error { return k.runProbe(target, check) })
		}
	}
}

func (k *kubernetes) startReadyPod(directory string) *pod {
	started := k.createPod(k.renderWorkloads(directory)[0])
	k.startProcess(started.getExecLine(started.Args...))
	k.waitForProbes(started, started.Startup, started.Liveness, started.Readiness)
	return started
}

func newKubernetes(t *testing.T) *kubernetes {
	if _, err := exec.LookPath("kubectl"); err != nil {
		t.Skip("kubectl is not on PATH; `make deploy-tools` installs it")
	}
	k := &kubernetes{site: newSite(t), addressByHost: map[string]string{}, directoryBySecret: map[string]string{}}
	for _, role := range []string{"storage", "gateway", "admin", "monitor"} {
		k.directoryBySecret["kvgate-"+role] = filepath.Join(k.secrets, role)
	}
	return k
}

// mapZones returns the --zone of each workload in directory, by the Kubernetes zone of its nodes.
func (k *kubernetes) mapZones(directory string) map[string]string {
	zones := map[string]string{}
	for _, object := range k.renderWorkloads(directory) {
		created := k.createPod(object)
		for _, argument := range created.Args {
			if zone, isZone := strings.CutPrefix(argument, "--zone="); isZone {
				zones[object.Spec.Template.Spec.NodeSelector["topology.kubernetes.io/zone"]] = strings.Join(created.expandLine([]string{zone}), "")
			}
		}
	}
	return zones
}

func TestKubernetesGatewaysHaveTheZonesOfTheStorageNodes(t *testing.T) {
	k := newKubernetes(t)
	storageZones, gatewayZones := k.mapZones("storage"), k.mapZones("gateway")
	if len(storageZones) != 3 || !maps.Equal(gatewayZones, storageZones) {
		t.Errorf("gateway_zones=%v, expected the three storage_zones=%v", gatewayZones, storageZones)
	}
}

func TestKubernetesManifestsFormAClusterAndGateRestarts(t *testing.T) {
	k := newKubernetes(t)
	var storagePods []*pod
	for _, statefulSet := range k.renderWorkloads("storage") {
		storagePods = append(storagePods, k.createPod(statefulSet))
	}
	var stopFunctions []func()
	for _, storagePod := range storagePods {
		stopFunctions = append(stopFunctions, k.startProcess(storagePod.getExecLine(storagePod.Args...)))
		// Otherwise the kubelet would restart a node that waits for the Job.
		k.waitForProbes(storagePod, storagePod.Startup, storagePod.Liveness)
	}
	job := k.createPod(k.renderWorkloads("init")[0])
	k.runCommand(job.getExecLine(job.Args...)...)
	k.addressByHost["kvgate-gateway.kvgate"] = k.startReadyPod("gateway").address
	k.directoryBySecret["chat-kvgate-token"] = k.createSidecarSecret(storagePods[0].address + ":7400")
	sidecar := k.startReadyPod("sidecar-example")
	admin := k.startReadyPod("admin")
	if status := k.runCommand(admin.getExecLine("status", "--wait", "2m", "--output", "json")...); !strings.Contains(status, `"shared_zone_shard_count":0`) {
		t.Errorf("the nodes are not in three zones: %s", status)
	}

	for index, restarted := range storagePods {
		k.requireIncrement(sidecar.address, int64(index+1))
		stopFunctions[index]()
		peer := storagePods[(index+1)%len(storagePods)]
		if k.runProbe(peer, peer.Readiness) == nil {
			t.Fatal("a pod is ready while its peer is down, so the disruption budget is not gated on replication")
		}
		k.startProcess(restarted.getExecLine(restarted.Args...))
		k.waitForProbes(restarted, restarted.Readiness)
	}
	k.requireIncrement(sidecar.address, int64(len(storagePods)+1))
	k.runBackupJob()
	k.runContinuousBackup()
	k.runStandby()
}

// runContinuousBackup needs the key of runBackupJob.
func (k *kubernetes) runContinuousBackup() {
	workers, location := k.renderWorkloads("continuous-backup")[0], k.TempDir()
	for index := range workers.Spec.Replicas {
		workers.Spec.Template.Metadata.Labels["apps.kubernetes.io/pod-index"] = fmt.Sprint(index)
		worker := k.createPod(workers)
		defer k.startProcess(worker.getExecLine(slices.Concat(worker.Args[:1], []string{location}, worker.Args[2:])...))()
	}
	k.waitForContinuousBackup(location, filepath.Join(k.directoryBySecret["kvgate-backup-key"], "key"))
}

// runBackupJob runs the pods of one Job of the CronJob, with a directory in place of the bucket.
func (k *kubernetes) runBackupJob() {
	job, location := k.renderWorkloads("backup")[0], k.TempDir()
	k.directoryBySecret["kvgate-backup-key"] = k.createBackupKey()
	labels := job.Spec.Template.Metadata.Labels
	labels["batch.kubernetes.io/job-name"] = "backup-1"
	for index := range job.Spec.Completions {
		labels["batch.kubernetes.io/job-completion-index"] = fmt.Sprint(index)
		worker := k.createPod(job)
		line := worker.getExecLine(worker.Args...)
		for position, word := range line {
			line[position] = strings.Replace(word, "s3://backups/kvgate", location, 1)
		}
		k.runCommand(line...)
	}
	k.requireOneBackup(location, filepath.Join(k.directoryBySecret["kvgate-backup-key"], "key"))
}
