package bulkfile

import (
	"strings"
	"testing"

	"tally/ledger"
)

// The reader once told each of these slips by guessing at the cells. It must now tell them by the total that the writer meant.
func TestAFileWithAStrayCommaOrQuoteIsRefusedUnderItsTrueTotal(t *testing.T) {
	const memo, reference = "from,to,amount,memo\n", "from,to,amount,reference\n"
	const hours, named, early = "from,to,name,hours,amount,memo\n", "from,to,name,amount,memo\n", "from,to,memo,amount,reference\n"
	const dated = "type,timeout,from,to,amount,reference,date,memo\n"
	for text, total := range map[string]string{
		"from,to,amount,reference,memo\n100,101,7000,Rent,\xa0February\n":              "7000",
		"from,to,hours,amount,memo\n100,101,USD1,0825,1200\n":                          "1200",
		"from,to,hours,amount,memo\n100,101,EUR1,5,1200\n":                             "1200",
		hours + "100,101,Smith,1,0825,1200\n":                                          "1200",
		hours + "100,101,Smith,US$1,350,1200\n":                                        "1200",
		hours + "100,101,Smith,John,40,1200\n":                                         "1200",
		"name,hours,from,to,amount,memo\nSmith, John,40,1000,1001,1200\n":              "1200",
		"from,to,amount,reference,name,date\n100,101,1,200,INV-17,2027-01-05\n":        "1200",
		"type,account,count,from,to,amount,memo\nopen,101499,2\n,,,100,101,500,7000\n": "7000",
		early + "100,101,rest of 2,500,1200\n":                                         "1200",
		early + "100,101,invoices 1016,1017,1200\n":                                    "1200",
		early + "100,101,flat, 2,1200\n":                                               "1200",
		"from,to,reference,amount,memo\n100,101,17, 18,1200\n":                         "1200",

		reference + "1000,101,500,7000\n":                                       "7000",
		reference + "101,500,2000,4711\n":                                       "4711",
		reference + "7000,101,500,75.50\n":                                      "75.50",
		reference + "7000,101,500,\"1,200\"\n":                                  "1200",
		reference + "10,500,10,75\n":                                            "75",
		reference + "7000,012,345,75\n":                                         "75",
		reference + "7000,101,500,75 EUR\n":                                     "75",
		memo + "7000,101,500,500.00\n":                                          "500",
		memo + "7000,101,500,$500\n":                                            "500",
		memo + "7000,101,500,500 EUR\n":                                         "500",
		memo + "7000,101,500,5E+02\n":                                           "500",
		memo + "7000,101,500,5.0e2\n":                                           "500",
		memo + "7000,101,500,５００\n":                                             "500",
		dated + ",,7000,101,500,75,,2027-01-05\n":                               "75",
		dated + "hold,1h,7000,101,500,75\n":                                     "75",
		memo + "100,101,250\n100,102,1,200\n100,103,75,coffee\n":                "1525",
		memo + "100,102,$1,200.50\n":                                            "1200.50",
		memo + "100,102,\xa31,200\n":                                            "1200",
		memo + "100,102,12,50\n":                                                "12.50",
		memo + "100,101,1.200,50\n":                                             "1200.50",
		named + "100,101,1,200,1150\n":                                          "1150",
		named + "100,101,12,50,1200\n":                                          "1200",
		named + "100,101,-1,350,1200\n":                                         "1200",
		"from,to,amount,name,memo\n100,102,1,20,000\n":                          "120000",
		reference + "100,101,1,200\n100,102,2,450\n":                            "3650",
		"from,to,amount,reference,date\n100,101,1,200,20270105\n":               "1200",
		"from,amount,to,reference,memo\n100,80,102,INV-1,a\n100,1,105,1001,B\n": "1185",

		"reference,memo,from,to,amount\nR-2,\" flat 2,100,102,600.00\nR-3,\",100,103,700.00\n":               "1300",
		"from,amount,to,memo\n100,500.00,101,\"Best buy\n100,600.00,102,cable\n100,700.00,103,screen 27\"\n": "1800",
		"from,payee,to,memo,amount\n100,bob,101,\"Best buy,500.00\n100,bob,103,screen 27\",700.00\n":         "1200",
		"from,amount,to,memo\n100,500.00,101,\"Best buy\n100,700 EUR,103,screen, 27\"\n":                     "1200",
		"memo;from;to;amount\npay;1;2;1\n\";1;2;2\n\";1;2;3\n":                                               "6",
		"from,to,amount,memo,reference,date\n1,2,1,\",R,2027-01-05\n1,2,2,fees,S,\"\n":                       "3",
		"from,to,amount,reference,date,memo\n1,2,1,R,2027-01-05,\"\n1,2,2,S,\"\n":                            "3",
		"A-1,100,12.50,101\nmemo,from,amount,to\nZ-1,100,1.00,103\n":                                         "13.50",
	} {
		lines, err := parseAs(t, text, Format{Total: total, Decimals: new(2), Ignore: []string{"hours"}})
		if err == nil {
			t.Errorf("%q passes for %s", text, ledger.Describe(lines[len(lines)-1].Command()))
		}
	}
}

// A cut may leave the row another reference, which is a stated limit. It never leaves it another payment.
func TestAFileThatIsCutInsideItsLastRowIsRefusedOrPaysTheSame(t *testing.T) {
	for whole, total := range map[string]string{
		"from,to,amount\n100,101,1234":                                  "1234",
		"amount;from;to\n1234;100;101":                                  "1234",
		"from,to,amount,\n100,101,1 234,":                               "1234",
		"from,to,amount,memo\n100,101,1234,rent":                        "1234",
		"from,to,amount,date,reference\n100,101,1234,2027-01-25,INV-17": "1234",
		"from,to,amount,reference,date\n100,101,1234,INV-17,25.01.2027": "1234",
		"from,to,amount,reference,date\n100,101,1234,INV-17,2027-01-25": "1234",
		"from,to,amount,reference\n100,101,1234,INV-17":                 "1234",
		"from,to,amount\n100,101,1234.56":                               "1234.56",
		"from;to;amount\n100;101;12.500,25":                             "12.500,25",
		"from,to,amount\n100,101,\"1234\"":                              "1234",
	} {
		format := Format{DateOrder: "dmy", Decimals: new(2), Total: total}
		want, err := parseAs(t, whole+"\n", format)
		if err != nil {
			t.Fatal(err)
		}
		meant, _ := ledger.Unwrap(want[0].Command())
		for end := strings.Index(whole, "\n") + 2; end <= len(whole); end++ {
			if got, err := parseAs(t, whole[:end], format); err == nil {
				if paid, _ := ledger.Unwrap(got[0].Command()); paid != meant {
					t.Errorf("%q passes for %s", whole[:end], ledger.Describe(paid))
				}
			}
		}
	}
}
