package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"time"

	"github.com/liverelay/liverelay/client"
)

// This program writes 10 s of the show "demo" to standard output as H.264.
func Example() {
	bootstrap, err := client.FetchBootstrap(context.Background(), http.DefaultClient, os.Getenv("GATEWAY_URL"))
	if err != nil {
		log.Fatal(err)
	}
	viewer, err := client.New(client.Options{
		Bootstrap: bootstrap,
		Show:      "demo",
		Token:     os.Getenv("TOKEN"),
		OnFrame: func(frame client.Frame) {
			if frame.IsVideo {
				_, _ = os.Stdout.Write(frame.Data)
			}
		},
	})
	if err != nil {
		log.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	if err := viewer.Run(ctx); err != nil && !errors.Is(err, client.ErrShowEnded) {
		log.Print(err)
	}
}

// New rejects bad options before any network traffic.
func ExampleNew() {
	_, err := client.New(client.Options{Show: "demo", Bootstrap: []byte(`{"version": 7}`)})
	fmt.Println(err)
	// Output: bootstrap document has version 7, expected 1
}
