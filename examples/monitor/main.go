// Command monitor plays a show and prints its events and statistics. It reads the token file again when
// the token has expired, and takes commands on standard input: pause, resume, or any other line for a
// network change.
//
//	go run ./examples/monitor GATEWAY_URL SHOW TOKEN_FILE
package main

import (
	"bufio"
	"context"
	"errors"
	"log"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"time"

	"github.com/liverelay/liverelay/client"
)

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: monitor GATEWAY_URL SHOW TOKEN_FILE")
	}
	if err := monitorShow(os.Args[1], os.Args[2], os.Args[3]); err != nil {
		log.Fatal(err)
	}
}

func monitorShow(gatewayURL, show, tokenPath string) error {
	ctx, cancel := signal.NotifyContext(context.Background(), os.Interrupt)
	defer cancel()
	// An app asks its backend instead.
	readToken := func(context.Context) (string, error) {
		token, err := os.ReadFile(tokenPath)
		return strings.TrimSpace(string(token)), err
	}
	token, err := readToken(ctx)
	if err != nil {
		return err
	}
	bootstrap, err := client.FetchBootstrap(ctx, http.DefaultClient, gatewayURL)
	if err != nil {
		return err
	}
	viewer, err := client.New(client.Options{
		Bootstrap: bootstrap, Show: show, Token: token, RefreshToken: readToken,
		OnEvent: func(event client.Event) { log.Printf("%+v", event) },
	})
	if err != nil {
		return err
	}
	go func() {
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			switch strings.TrimSpace(lines.Text()) {
			case "pause":
				viewer.Pause()
			case "resume":
				viewer.Resume()
			default:
				viewer.NotifyNetworkChange()
			}
		}
	}()
	go func() {
		for range time.Tick(time.Second) {
			log.Printf("%+v", viewer.GetStatistics())
		}
	}()
	if err := viewer.Run(ctx); !errors.Is(err, client.ErrShowEnded) {
		return err
	}
	log.Print("the show has ended")
	return nil
}
