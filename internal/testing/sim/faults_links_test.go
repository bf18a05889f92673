package sim

import (
	"io"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kiwave/kvgate/internal/testing/simnet"
)

func TestOverlappingLossesKeepTheHighestRatio(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Cluster{Network: simnet.New(1), lossRatios: map[[2]string][]float64{}}
		listener, err := c.Network.Host("receiver").Listen("receiver:1")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		sender, err := c.Network.Host("sender").Dial(t.Context(), "receiver:1")
		if err != nil {
			t.Fatal(err)
		}
		defer sender.Close()
		receiver, err := listener.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer receiver.Close()
		requireLossRatio := func(expected float64) {
			t.Helper()
			const writeCount = 2000
			lostCount, buffer := 0, []byte{0}
			for range writeCount {
				sentAt := time.Now()
				if _, err := sender.Write(buffer); err != nil {
					t.Fatal(err)
				}
				if _, err := io.ReadFull(receiver, buffer); err != nil {
					t.Fatal(err)
				}
				if time.Since(sentAt) >= simnet.RetransmissionTimeout {
					lostCount++
				}
			}
			if ratio := float64(lostCount) / writeCount; math.Abs(ratio-expected) > 0.04 {
				t.Errorf("loss_ratio=%v, expected %v", ratio, expected)
			}
		}
		setLoss := func(ratio float64) func() { return c.SetPacketLoss([]string{"sender"}, []string{"receiver"}, ratio) }

		restoreHigh, restoreLow := setLoss(0.25), setLoss(0.1)
		requireLossRatio(0.25)
		restoreLow()
		requireLossRatio(0.25)
		restoreLow = setLoss(0.1)
		restoreHigh()
		requireLossRatio(0.1)
		restoreLow()
		requireLossRatio(0)
	})
}
