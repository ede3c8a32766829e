package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"cellmend/client"
)

func Example() {
	ctx := context.Background()
	options, err := client.LoadOptions("cellmend.yaml", "a")
	if err != nil {
		log.Fatal(err)
	}
	fleet, err := client.New(ctx, options)
	if err != nil {
		log.Fatal(err)
	}
	defer fleet.Close()

	switch visits, err := fleet.IncrBy(ctx, "visits", 1); {
	case err == nil:
		fmt.Println("visits:", visits)
	case errors.Is(err, client.ErrUnknown):
		fmt.Println("counted once, or not at all:", err)
	case errors.Is(err, client.ErrOverloaded):
		fmt.Println("not counted, so try again later:", err)
	default:
		fmt.Println("not counted:", err)
	}
}
