// Fake stands in for the parts of a GPU cluster that the test cannot have.
//
//	fake pause               holds a pod's namespaces
//	fake exporter ADDRESS    lends a node's GPUs to pods, as a device plugin does, and serves their power, as dcgm-exporter does
//	fake engine ARGS...      borrows four GPUs from the exporter at $NODE_IP, and runs `ebbgate sim ARGS...` on them
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"regexp"
	"strconv"
	"sync"
	"syscall"
	"time"
)

const lendingPort = ":9401"

func main() {
	if err := run(os.Args[1], os.Args[2:]); err != nil {
		log.Fatal(err)
	}
}

func run(part string, args []string) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	switch part {
	case "exporter":
		return export(ctx, args[0])
	case "engine":
		return runEngine(ctx, args)
	default:
		<-ctx.Done()
		return nil
	}
}

// reading is what an engine sends to its node's exporter, for as long as it holds its GPUs.
type reading struct{ Pod, Page string }

// runEngine is its container's first process, so the simulator ends when it returns.
func runEngine(ctx context.Context, args []string) error {
	exporter, err := new(net.Dialer).DialContext(ctx, "tcp", os.Getenv("NODE_IP")+lendingPort)
	if err != nil {
		return err
	}
	var slot string
	if _, err := fmt.Fscanln(exporter, &slot); err != nil {
		return err
	}
	simulator := exec.CommandContext(ctx, "ebbgate", append([]string{"sim", "--large", "0", "--name", slot}, args...)...)
	simulator.Stderr = os.Stderr
	if err := simulator.Start(); err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://127.0.0.1:8000/metrics", http.NoBody)
	for ; err == nil && ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
		if response, failure := http.DefaultClient.Do(request); failure == nil {
			page, _ := io.ReadAll(response.Body) // the next reading replaces a broken one
			response.Body.Close()
			err = json.NewEncoder(exporter).Encode(reading{Pod: os.Getenv("HOSTNAME"), Page: string(page)})
		}
	}
	return err
}

var samplePattern = regexp.MustCompile(`(?m)^(DCGM_\w+)\{.*\bgpu="(\d+)".*\} (\S+)$`)

func export(ctx context.Context, address string) error {
	node, err := os.Hostname()
	if err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", lendingPort)
	if err != nil {
		return err
	}
	var slots sync.Map // from the number of a set of four GPUs to its latest reading
	lend := func(engine net.Conn) {
		defer engine.Close()
		slot := 0
		for ; ; slot++ {
			if _, taken := slots.LoadOrStore(slot, reading{}); !taken {
				break
			}
		}
		defer slots.Delete(slot)
		fmt.Fprintf(engine, "%s-%d\n", node, slot)
		var latest reading
		for readings := json.NewDecoder(engine); readings.Decode(&latest) == nil; {
			slots.Store(slot, latest)
		}
	}
	go func() {
		for engine, err := listener.Accept(); err == nil; engine, err = listener.Accept() {
			go lend(engine)
		}
	}()
	server := http.Server{Addr: address, ReadHeaderTimeout: time.Second, Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for key, value := range slots.Range {
			slot, _ := key.(int)
			latest, _ := value.(reading)
			for _, sample := range samplePattern.FindAllStringSubmatch(latest.Page, -1) {
				gpu, _ := strconv.Atoi(sample[2]) // the pattern has only digits
				fmt.Fprintf(w, `%s{gpu="%d",UUID="GPU-%s-%[2]d",container="engine",namespace="default",pod=%[4]q} %s`+"\n",
					sample[1], 4*slot+gpu, node, latest.Pod, sample[3])
			}
		}
	})}
	return server.ListenAndServe()
}
