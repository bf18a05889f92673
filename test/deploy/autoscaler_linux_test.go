package deploy

import (
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"
)

// These are the defaults of Kubernetes, and a slow start of a pod.
const (
	syncInterval   = 15 * time.Second
	usageTolerance = 0.1
	podStartDelay  = 45 * time.Second
)

type scalingRules struct {
	WindowSeconds int `yaml:"stabilizationWindowSeconds"`
	Policies      []struct {
		Type          string
		Value         float64
		PeriodSeconds int `yaml:"periodSeconds"`
	}
}

// autoscalerSpec also has the field of a Deployment that an autoscaler sets.
type autoscalerSpec struct {
	Replicas       *int
	ScaleTargetRef struct{ Name string } `yaml:"scaleTargetRef"`
	MinReplicas    int                   `yaml:"minReplicas"`
	MaxReplicas    int                   `yaml:"maxReplicas"`
	Metrics        []struct {
		Pods struct {
			Metric struct{ Name string }
			Target struct {
				AverageValue string `yaml:"averageValue"`
			}
		}
	}
	Behavior struct {
		ScaleUp   scalingRules `yaml:"scaleUp"`
		ScaleDown scalingRules `yaml:"scaleDown"`
	}
}

// renderAutoscaler returns the rule of one zone, once it has checked that each Deployment has an autoscaler and no fixed count.
func (k *kubernetes) renderAutoscaler() (spec autoscalerSpec, target float64) {
	var deploymentNames, scaledNames []string
	rendered := k.runCommand("kubectl", "kustomize", filepath.Join(deployDirectory, "kubernetes", "gateway-autoscaled"))
	for document := range strings.SplitSeq(rendered, "\n---\n") {
		var object struct {
			Kind     string
			Metadata struct{ Name string }
			Spec     autoscalerSpec
		}
		k.requireNoError(yaml.Unmarshal([]byte(document), &object))
		if object.Kind == "Deployment" && object.Spec.Replicas == nil {
			deploymentNames = append(deploymentNames, object.Metadata.Name)
		} else if object.Kind == "HorizontalPodAutoscaler" {
			spec, scaledNames = object.Spec, append(scaledNames, object.Spec.ScaleTargetRef.Name)
		}
	}
	if len(scaledNames) != 3 || !slices.Equal(scaledNames, deploymentNames) {
		k.Fatalf("autoscalers=%q, expected one for each of three deployments=%q without replicas", scaledNames, deploymentNames)
	}
	metric := spec.Metrics[0].Pods
	if !strings.Contains(k.readFile(deployDirectory, "monitoring", "prometheus-adapter.yml"), "seriesQuery: "+metric.Metric.Name+"{") {
		k.Fatalf("the adapter has no rule for metric=%s", metric.Metric.Name)
	}
	// A quantity such as 600m is in thousandths, as a duration such as 600ms is.
	thousandths, err := time.ParseDuration(metric.Target.AverageValue + "s")
	k.requireNoError(err)
	return spec, thousandths.Seconds()
}

// A scalingRun follows the documented algorithm of the Horizontal Pod Autoscaler. Its slices have an element per syncInterval.
type scalingRun struct {
	spec                         autoscalerSpec
	podCounts, recommendedCounts []int
	utilizations                 []float64
}

func getRecent(counts []int, duration time.Duration) []int {
	return counts[max(len(counts)-1-int(duration/syncInterval), 0):]
}

// simulateScaling takes the load in units of one pod's capacity. The utilization is the load per pod to the power of
// exponent, with 15% of noise, since the real figure is not exactly proportional.
func simulateScaling(spec autoscalerSpec, target, exponent float64, duration time.Duration, getLoad func(time.Duration) float64) *scalingRun {
	random, initialCount := rand.New(rand.NewPCG(1, 2)), int(math.Ceil(getLoad(0)/math.Pow(target, 1/exponent)))
	r := &scalingRun{spec: spec, podCounts: []int{initialCount}, recommendedCounts: []int{initialCount}}
	for now := time.Duration(0); now < duration; now += syncInterval {
		podCount, readyCount := r.podCounts[len(r.podCounts)-1], slices.Min(getRecent(r.podCounts, podStartDelay))
		utilization := min(math.Pow(getLoad(now)/float64(readyCount), exponent)*(0.85+0.3*random.Float64()), 10)
		// A pod without a metric counts as idle for a rise, and as at its target for a fall.
		ratio := utilization / target * float64(readyCount) / float64(podCount)
		if utilization < target {
			ratio += float64(podCount-readyCount) / float64(podCount)
		}
		recommendedCount := podCount
		if math.Abs(ratio-1) > usageTolerance && ratio > 1 == (utilization > target) {
			recommendedCount = int(math.Ceil(ratio * float64(podCount)))
		}
		r.recommendedCounts = append(r.recommendedCounts, recommendedCount)
		r.utilizations = append(r.utilizations, utilization)
		r.podCounts = append(r.podCounts, r.selectPodCount(podCount))
	}
	return r
}

// selectPodCount applies the stabilization windows and the percentage policies.
func (r *scalingRun) selectPodCount(podCount int) int {
	up, down := r.spec.Behavior.ScaleUp, r.spec.Behavior.ScaleDown
	getWindow := func(counts []int, seconds int) []int {
		return getRecent(counts, max(time.Duration(seconds)*time.Second-syncInterval, 0))
	}
	selected := max(podCount, slices.Min(getWindow(r.recommendedCounts, up.WindowSeconds)))
	selected = min(selected, slices.Max(getWindow(r.recommendedCounts, down.WindowSeconds)))
	highest := math.Ceil(float64(getWindow(r.podCounts, up.Policies[0].PeriodSeconds)[0]) * (1 + up.Policies[0].Value/100))
	lowest := float64(getWindow(r.podCounts, down.Policies[0].PeriodSeconds)[0]) * (1 - down.Policies[0].Value/100)
	return min(max(selected, min(int(lowest), podCount), r.spec.MinReplicas), max(int(highest), podCount), r.spec.MaxReplicas)
}

// countChanges returns the number of steps in the count of pods, and how many of those reverse the previous one.
func (r *scalingRun) countChanges() (changeCount, reversalCount int) {
	previousStep := 0
	for index, count := range r.podCounts[1:] {
		if step := count - r.podCounts[index]; step != 0 {
			if changeCount++; step*previousStep < 0 {
				reversalCount++
			}
			previousStep = step
		}
	}
	return changeCount, reversalCount
}

// newBursts returns a load of 6 pods that is factor times as high for length, once per period.
func newBursts(factor float64, length, period time.Duration) func(time.Duration) float64 {
	return func(now time.Duration) float64 {
		if now%period >= period-length {
			return 6 * factor
		}
		return 6
	}
}

func TestAutoscalerFollowsLastingLoadAndDoesNotFlapInBursts(t *testing.T) {
	spec, target := newKubernetes(t).renderAutoscaler()
	if spec.Behavior.ScaleUp.Policies[0].Type != "Percent" || spec.Behavior.ScaleDown.Policies[0].Type != "Percent" {
		t.Fatal("the simulation has only policies of type Percent")
	}
	shortBursts := newBursts(10, 90*time.Second, 12*time.Minute)
	for _, exponent := range []float64{0.7, 1, 1.5} {
		simulate := func(duration time.Duration, getLoad func(time.Duration) float64) *scalingRun {
			return simulateScaling(spec, target, exponent, duration, getLoad)
		}
		if changeCount, _ := simulate(6*time.Hour, shortBursts).countChanges(); changeCount > 0 {
			t.Errorf("exponent=%v: bursts of 90 s changed the pods %d times, expected never", exponent, changeCount)
		}
		if _, reversalCount := simulate(6*time.Hour, newBursts(3, 5*time.Minute, 20*time.Minute)).countChanges(); reversalCount > 1 {
			t.Errorf("exponent=%v: bursts of 5 minutes reversed the scaling %d times, expected once at most", exponent, reversalCount)
		}

		// The load triples after an hour, for an hour.
		step := simulate(4*time.Hour, func(now time.Duration) float64 { return newBursts(3, time.Hour, 2*time.Hour)(min(now, 2*time.Hour)) })
		lateUtilization := slices.Max(step.utilizations[(time.Hour+6*time.Minute)/syncInterval:])
		_, reversalCount := step.countChanges()
		if lastCount := step.podCounts[len(step.podCounts)-1]; lateUtilization >= 1 || reversalCount > 1 || lastCount > step.podCounts[0]*3/2 {
			t.Errorf("exponent=%v: utilization=%.2f 6 minutes after a step, with pod_counts=%v", exponent, lateUtilization, slices.Compact(step.podCounts))
		}

		days := simulate(48*time.Hour, func(now time.Duration) float64 { return 30 - 20*math.Cos(now.Hours()/24*2*math.Pi) })
		if _, reversalCount := days.countChanges(); reversalCount > 3 || slices.Max(days.utilizations) >= 1 {
			t.Errorf("exponent=%v: two days have %d reversals and utilization=%.2f", exponent, reversalCount, slices.Max(days.utilizations))
		}
	}

	// With the default windows of Kubernetes, the same bursts must show as flapping.
	spec.Behavior.ScaleUp.WindowSeconds = 0
	spec.Behavior.ScaleDown.WindowSeconds = 300
	if _, reversalCount := simulateScaling(spec, target, 1, 6*time.Hour, shortBursts).countChanges(); reversalCount < 20 {
		t.Errorf("the default windows reversed the scaling %d times, expected at least 20", reversalCount)
	} else {
		t.Logf("the default windows reverse the scaling %d times", reversalCount)
	}
}
