package bulkfile

import (
	"fmt"
	"strings"
	"testing"
)

func TestTextThatItsCommaHasSplitMovesNoNumberIntoAPayment(t *testing.T) {
	const hours, memo = "from,to,name,hours,amount,memo\n", "from,to,memo,amount,reference\n"
	format := Format{Ignore: []string{"name", "hours"}}
	for text, want := range map[string]string{
		"from,to,amount,reference,memo\n100,101,7000,Rent, February\n":                 "its reference could be",
		"from,to,amount,reference,memo\n100,101,7000,Rent,\u00a0February\n":            "its reference could be",
		"from,to,amount,reference,memo\n100,101,7000,Rent,\xa0February\n":              "its reference could be",
		"from,to,hours,amount,memo\n100,101,USD1,0825,1200\n":                          "could be USD1 or USD1,0825",
		"from,to,hours,amount,memo\n100,101,EUR1,5,1200\n":                             "could be EUR1 or EUR1,5",
		hours + "100,101,Smith,1,0825,1200\n":                                          "could be 1 or 1,0825",
		hours + "100,101,Smith,US$1,350,1200\n":                                        "could be US$1 or US$1,350",
		"from,to,amount,reference,name,date\n100,101,1,200,INV-17,2027-01-05\n":        "its amount could be",
		"type,account,count,from,to,amount,memo\nopen,101499,2\n,,,100,101,500,7000\n": "line 3: its to could be",
		hours + "100,101,Smith, John,40,1200\n":                                        "line 2: its ignored cell could be Smith or Smith,John",
		hours + "100,101,Smith,John,40,1200\n":                                         "--total",
		memo + "100,101,rest of 2,500,1200\n":                                          "its memo could be",
		memo + "100,101,invoices 1016,1017,1200\n":                                     "its memo could be",
		memo + "100,101,flat, 2,1200\n":                                                "its memo could be",
		"from,to,reference,amount,memo\n100,101,17, 18,1200\n":                         "its reference could be",
		"name,hours,from,to,amount,memo\nSmith, John,40,1000,1001,1200\n":              "its ignored cell could be",
		"from,to,name,hours,amount,reference,memo\n100,101,Smith, John, Jr,40,1200\n":  "not a plain number",
		"from,to,amount,memo,reference\n100,101,1200,rent, January\n":                  "its memo could be",

		hours + "100,101,\"Smith, John\",40,1200\n100,101,Smith,40,1200,rent\n100,101,Smith,40,1200,\n100,101,Smith,\"40\",1200,4170\n": "4 lines",
		memo + "100,101,rent,1200,417\n100,101,flat 2,1200,INV-1\n100,101,\"flat 2\",1200,418\n100, 101, rent, 1200, 419\n":             "4 lines",
		"from,to,amount,memo,reference\n100,101,1200,rent,INV-1\n100, 101, 1200, rent, INV-2\n100,101,1200,flat 2,417\n":                "3 lines",
		"from,to,amount,reference,memo\n100,101,1200,INV-1,rent\n":                                                                      "1 lines",
		"type,account,memo,owner\nopen,5,savings,alice\n":                                                                               "1 lines",
	} {
		wantOutcome(t, text, format, want)
	}
	format.Total = "1200"
	wantOutcome(t, hours+"100,101,Smith, John,40,1200\n", format, "add up to 40")
	wantOutcome(t, memo+"100,101,flat 2,1200,417\n", format, "1 lines")
}

func TestAnAccountThatItsCommaHasSplitIsNeverPaid(t *testing.T) {
	const first, last = "amount,from,to,reference\n", "from,to,amount,reference\n"
	wantOutcome(t, first+"7000,1000,101,500\n", Format{}, "line 2: its to could be 101 or 101,500")
	wantOutcome(t, first+"7000,1000,101,500\n", Format{Total: "7000"}, "line 2: its to could be 101 or 101,500")
	wantOutcome(t, first+"7000,1000,101,\"500\"\n", Format{}, "1 lines")
	wantOutcome(t, last+"1000,101,500,7000\n", Format{}, "--total")
	wantOutcome(t, last+"101,500,2000,4711\n", Format{}, "its from could be 101 or 101,500")
	for _, row := range []string{"7000,101,500,75.50", `7000,101,500,"1,200"`, "10,500,10,75",
		"1,3,250,000417", `100,102,"1",200`, "100,102,1, 418", "100,101,80,17", `100,101,7000,"417.0"`} {
		wantOutcome(t, last+row+"\n", Format{}, "could be")
	}
	wantOutcome(t, last+"7000,012,345,75\n", Format{}, "could be 012 or 012,345")
	for _, amount := range []string{"US$75", "75 EUR", "EUR 75", "-75", "(75)", "0", "0.00", "75.-"} {
		wantOutcome(t, last+"7000,101,500,"+amount+"\n", Format{}, "line 2")
	}
	wantOutcome(t, last+"7000,101,500,INV 75\n7000,101,500,2027-001\n", Format{}, "2 lines")
	wantOutcome(t, last+"1,102,7000,417\n", Format{Total: "7000"}, "1 lines")
	wantOutcome(t, last+"1,102,7000,INV-417\n1000,1002,7000,417\n", Format{}, "2 lines")
}

// Each is an amount under some flags, or a number that would be refused as one for its form alone.
func TestNoFormOfAnAmountHidesASplitAccount(t *testing.T) {
	numbers := []string{
		"75", "0075", "0", "75.50", "75,50", ".5", "1.200", "1,200.50", "1.200,50", "1'200", "1’200", "1 200", "1\u202f200", "1,20,000", "0.123456789",
		"9223372036854775807", "99999999999999999999", "1.2E+03", "1,2E+03", "1.E+03", "1E+03", "1.2e3", "5e-02",
	}
	formats := []Format{{}, {Decimals: new(0)}, {Decimals: new(2), DecimalMark: "."}, {Decimals: new(2), DecimalMark: ","}}
	for _, number := range numbers {
		for _, around := range []string{"%s", "+%s", "-%s", "(%s)", "$%s", "%s €", "%s¢", "US$%s", "EUR %s", "%s EUR"} {
			cell := fmt.Sprintf(around, number)
			if strings.Contains(cell, ",") {
				cell = `"` + cell + `"`
			}
			for _, format := range formats {
				wantOutcome(t, "from,to,amount,memo\n7000,101,500,"+cell+"\n", format, "since a comma also ends a cell")
			}
			wantOutcome(t, "from,to,amount,memo\n7000,101,500,"+cell+"\n", Format{}, "line 2: its to could be 101 or 101,500")
			wantOutcome(t, "from,to,amount,memo\n7000,1001,5000,"+cell+"\n", Format{}, "1 lines")
		}
	}
	for _, memo := range []string{"E17", "12E", "flat 2E4", "2E4 5AB", "2 chairs", "1.2E+03 rent"} {
		wantOutcome(t, "from,to,amount,memo\n7000,101,500,"+memo+"\n", Format{}, "1 lines")
	}
}

func TestATotalThatBothReadingsMayHaveSettlesNothing(t *testing.T) {
	const row = "from,to,amount,memo\n7000,101,500,"
	for _, amount := range []string{"500", "500.00", "$500", "500 EUR", "5E+02", "5.0e2"} {
		wantOutcome(t, row+amount+"\n", Format{Total: "500"}, "line 2: its to could be 101 or 101,500")
	}
	for _, memo := range []string{"5000", "75.50", "75 EUR", "1.2E+03"} {
		wantOutcome(t, row+memo+"\n", Format{Total: "500"}, "1 lines")
	}
}

func TestNoCurrencyOrScriptHidesASplitCell(t *testing.T) {
	const header = "from,to,amount,memo\n"
	for _, sum := range []string{
		"75 kr", "kr. 75", "75 zł", "75 Kč", "Rs. 75", "Rs.75/-", "Fr. 75.–", "RM 75", "R 75", "RM75.50", "R75.50", "EUR75", "Q 75", "S/ 75", "75 руб.", "75円", "75 रु", "75 د.إ",
		"75 VES", "XCG 75", "75 sle", "０７５", "７５．５０", "٧٥", "७५",
	} {
		wantOutcome(t, header+"7000,101,500,"+sum+"\n", Format{}, "line 2: its to could be 101 or 101,500")
		wantOutcome(t, header+"7000,101,500,"+sum+"\n", Format{Total: "500"}, "1 lines")
		wantOutcome(t, header+"7000,1001,5000,"+sum+"\n", Format{}, "1 lines")
	}
	wantOutcome(t, header+"7000,101,500,５００\n", Format{Total: "500"}, "line 2: its to could be 101 or 101,500")
	for _, currency := range []string{" kr", " EUR", "円"} {
		wantOutcome(t, header+"7000,1001,1,200"+currency+"\n", Format{}, "line 2: its amount could be 1 or 1,200"+currency)
	}
	wantOutcome(t, header+"7000,1001,$500,10 kg\n", Format{Decimals: new(2)}, "1 lines")
	for _, memo := range []string{"Q1", "P12", "4L", "SR-17", "INV 75", "Rm 12", "10 ft", "12 Jan", "200 kg", "3月"} {
		wantOutcome(t, header+"7000,101,500,"+memo+"\n7000,1001,1,"+memo+"\n", Format{}, "2 lines")
	}
}

func TestNoFaultOfAReferenceOrDateHidesASplitAccount(t *testing.T) {
	const header = "type,timeout,from,to,amount,reference,date,memo\n"
	for _, row := range []string{
		",,7000,101,500,75,,2027-01-05", ",,7000,101,500,75,,01/02/2027", "hold,1h,7000,101,500,75",
	} {
		wantOutcome(t, header+row+"\n", Format{}, "line 2: its to could be 101 or 101,500")
		wantOutcome(t, header+row+"\n", Format{Total: "500"}, "1 lines")
	}
	wantOutcome(t, "from,to,amount,reference,memo\n7000,101,500,75,"+strings.Repeat("x", 200)+"\n", Format{}, "line 2: its to could be 101 or 101,500")
	wantOutcome(t, header+",,7000,101,500,75,,rent\n,,7000,101,500,76,2027-01-05\nhold,1h,7000,101,500,INV-1\n", Format{}, "3 lines")
}

func TestCapitalsStraightBeforeDigitsAreALabel(t *testing.T) {
	for _, reference := range []string{"R1", "R1001", "R2027001", "KD1002", "SR1003", "DA17"} {
		for _, file := range []string{
			"from,to,amount,reference\n100,101,1250,%s\n",
			"reference,from,to,amount,memo\nINV-9,7000,7001,1250,%s\n",
		} {
			wantOutcome(t, strings.Replace(file, "%s", reference, 1), Format{}, "1 lines")
		}
	}
}
