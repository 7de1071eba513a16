package node

import "tally/internal/api/gen/tallyv1"

func (n *node) feedStatus() *tallyv1.FeedStatus {
	s := n.feed.Status()
	f := &tallyv1.FeedStatus{Parent: s.ParentAddress, Thin: n.Settings.Thin}
	for _, learner := range s.Learners {
		follower := &tallyv1.Follower{
			Name: learner.Name, Address: learner.Address, VerifiedIndex: learner.Size,
			StalenessMs: learner.Lag.Milliseconds(), Parent: learner.Parent, Thin: learner.Thin,
		}
		if learner.Parent == n.name {
			f.Children = append(f.Children, follower)
		} else {
			f.Descendants = append(f.Descendants, follower)
		}
	}
	return f
}
