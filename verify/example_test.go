package verify_test

import (
	"encoding/json"
	"fmt"
	"log"
	"os"

	"tally/verify"
)

// A receipt is checked with the genesis alone. This one comes from the published vectors.
func ExampleHistory_CheckReceipt() {
	var file struct {
		Genesis  verify.Genesis
		Receipts []struct {
			verify.Receipt
			Entry verify.Entry
		}
	}
	text, err := os.ReadFile("testdata/vectors.json")
	if err != nil {
		log.Fatal(err)
	}
	_ = json.Unmarshal(text, &file) // The later receipts are malformed on purpose.
	history, err := verify.NewHistory(file.Genesis)
	if err != nil {
		log.Fatal(err)
	}

	receipt, entry := file.Receipts[0].Receipt, file.Receipts[0].Entry
	fmt.Println(history.CheckReceipt(receipt, entry.Leaf()))
	entry.Submitter = "mallory"
	fmt.Println(history.CheckReceipt(receipt, entry.Leaf()))
	// Output:
	// <nil>
	// entry 0 of 1 does not match the certified root
}
