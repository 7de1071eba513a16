package bulkfile

import "testing"

func TestAMemoThatBeginsWithReIsNoSum(t *testing.T) {
	if _, err := parseAs(t, "from,to,amount,memo\n100,101,1250,Re: 1042\n", Format{}); err != nil {
		t.Error(err)
	}
}
