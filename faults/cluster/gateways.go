package cluster

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

const firstGatewayPort = 17410

// RunGateways keeps HTTP gateways running until stop is called. All but the first are paused and killed at random.
func (c *Cluster) RunGateways(count int) (addrs []string, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	for i := range count {
		addr := fmt.Sprint(c.machines[0].IP, ":", firstGatewayPort+i)
		addrs = append(addrs, addr)
		running.Go(func() {
			for ctx.Err() == nil {
				if err := c.runGateway(ctx, addr, i > 0); err != nil {
					c.recorder.Lapse(fmt.Sprintf("the gateway at %s: %v", addr, err))
					return
				}
			}
		})
	}
	return addrs, func() { cancel(); running.Wait() }
}

func (c *Cluster) runGateway(ctx context.Context, addr string, isHarmed bool) error {
	log, err := os.OpenFile(filepath.Join(c.options.Dir, "gateways.log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	command := c.PrepareLasting("gateway", "--listen", addr)
	command.Stdout, command.Stderr = log, log
	if err := command.Start(); err != nil {
		return err
	}
	signalAfter := func(wait time.Duration, signal syscall.Signal) {
		select {
		case <-ctx.Done():
		case <-time.After(wait):
		}
		_ = command.Process.Signal(signal) // If it has ended, its status says so.
	}
	if !isHarmed {
		<-ctx.Done()
	}
	signalAfter(time.Second+rand.N(6*time.Second), syscall.SIGSTOP)
	signalAfter(rand.N(3*time.Second>>rand.IntN(5)), syscall.SIGCONT)
	signalAfter(rand.N(4*time.Second), syscall.SIGKILL)
	if err := command.Wait(); command.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
		return fmt.Errorf("it ended by itself (error: %v)", err)
	}
	return nil
}
