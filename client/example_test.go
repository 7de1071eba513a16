package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"tally/client"
	"tally/ledger"
)

func connectAsUser() (*client.Client, error) {
	trust, err := client.LoadTrust("genesis.json")
	if err != nil {
		return nil, err
	}
	credentials, err := client.LoadCredentials("credential.pem", "ca.pem")
	if err != nil {
		return nil, err
	}
	return client.New(client.Config{Trust: trust, Credentials: credentials})
}

func Example() {
	c, err := connectAsUser()
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()

	command := client.LedgerCommand(ledger.Transfer{From: 100, To: 101, Amount: 250}, "invoice 17")
	receipt, err := c.Submit(ctx, command)
	if errors.Is(err, client.ErrUnknown) {
		log.Printf("keep the command, and submit it again later under id %v", command.ID)
	}
	if err != nil {
		log.Print(err)
		return
	}
	result, err := ledger.ParseResult(receipt.Result)
	fmt.Println("entry", receipt.Index, result.Code, err)

	balance, err := c.Balance(ctx, 100, receipt.Fresh())
	fmt.Println(balance.Balance, "at verified index", balance.Verified.Index, err)
}
