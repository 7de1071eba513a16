package operator

import "errors"

// archiveWatch is each voter's clock at the first look. An archive that hangs raises an alarm only after a minute,
// so the lack of one is no answer.
type archiveWatch map[string]int64

func (first archiveWatch) note(voters []Node) {
	for _, voter := range voters {
		if _, seen := first[voter.Name]; !seen && voter.Status != nil {
			first[voter.Name] = voter.Status.GetClockMs()
		}
	}
}

// check wants one voter to have found the archive in order since then, unless none reports such checks, as earlier builds do not.
func (first archiveWatch) check(voters []Node) (failure error) {
	first.note(voters)
	for _, voter := range voters {
		if storage := voter.Status.GetStorage(); storage != nil && storage.ArchiveFoundMs != nil {
			if storage.GetArchiveFoundMs() >= first[voter.Name] {
				return nil
			}
			failure = errors.New("no voter has heard from the archive since this command began; check it, or give a longer --timeout")
		}
	}
	return failure
}
