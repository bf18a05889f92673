package engine

import (
	"math/rand/v2"
	"testing"
	"time"
)

// startSlowMemTableOverload returns a model whose level 0 has filled at five times modelCapacity.
func startSlowMemTableOverload(seed uint64) *writeModel {
	model := newWriteModel(6)
	model.random = rand.New(rand.NewPCG(seed, 2))
	model.offerLoad(0.3, 30*time.Second)
	model.offerLoad(5, 3*time.Minute)
	return model
}

// It shows a known issue of the README, and fails once that is gone. See journal/bugs/write-admission-undershoots.md.
func TestExpectedFailureWriteAdmissionUndershoots(t *testing.T) {
	if admittedLoad, _ := startSlowMemTableOverload(57).offerLoad(5, 30*time.Second); admittedLoad >= 0.8 {
		t.Errorf("admitted_load=%.2f, but the known issue gives less than 0.8", admittedLoad)
	}
}

// It shows a known issue of the README, and fails once that is gone. See journal/bugs/write-admission-undershoots.md.
func TestExpectedFailureDeepLevelZeroShedsAfterOverload(t *testing.T) {
	model := startSlowMemTableOverload(97)
	for range 20 {
		model.offerLoad(5, 30*time.Second)
	}
	model.offerLoad(0.4, time.Second)
	if _, refusedRatio := model.offerLoad(0.4, 30*time.Second); refusedRatio == 0 {
		t.Error("refused_ratio=0 from 1 s after the overload, but the known issue gives more")
	}
}
