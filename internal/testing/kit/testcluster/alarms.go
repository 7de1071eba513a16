package testcluster

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/ops/operator"
)

func (n *Node) alarm(code string) (*tallyv1.Alarm, []*tallyv1.Alarm) {
	alarms := n.Status().GetAlarms()
	for _, alarm := range alarms {
		if alarm.GetCode() == code {
			return alarm, alarms
		}
	}
	return nil, alarms
}

// AwaitOwnAlarm waits until the node itself raises an alarm, and returns it.
func (n *Node) AwaitOwnAlarm(code string) (alarm *tallyv1.Alarm) {
	n.cluster.t.Helper()
	n.cluster.Await(func() error {
		var all []*tallyv1.Alarm
		if alarm, all = n.alarm(code); alarm == nil {
			return fmt.Errorf("%s has no alarm %s among %v", n.Name, code, all)
		}
		return nil
	})
	return alarm
}

// AwaitCleared waits until the node answers, and no longer has an alarm.
func (n *Node) AwaitCleared(code string) {
	n.cluster.t.Helper()
	n.cluster.Await(func() error {
		if alarm, _ := n.alarm(code); alarm != nil {
			return fmt.Errorf("%s still has %v", n.Name, alarm)
		}
		return nil
	})
}

// AwaitCleared waits until tally status would no longer show an alarm, for any node.
func (c *Cluster) AwaitCleared(code string) {
	c.t.Helper()
	c.Await(func() error {
		survey, err := c.Operator.Survey(c.t.Context())
		if slices.ContainsFunc(survey.Alarms, func(a operator.Alarm) bool { return a.Code == code }) {
			return errors.Join(fmt.Errorf("the alarm %s is still among %v", code, survey.Alarms), err)
		}
		return err
	})
}

// AwaitAnyAlarm waits until tally status would show an alarm, for whichever node.
func (c *Cluster) AwaitAnyAlarm(code string) {
	c.t.Helper()
	c.Await(func() error {
		survey, err := c.Operator.Survey(c.t.Context())
		if !slices.ContainsFunc(survey.Alarms, func(a operator.Alarm) bool { return a.Code == code }) {
			return errors.Join(fmt.Errorf("no alarm %s among %v", code, survey.Alarms), err)
		}
		return nil
	})
}

// AwaitLoggedAlarm waits until the node has logged an alarm. It is for those after which a node exits.
func (n *Node) AwaitLoggedAlarm(code string) {
	n.cluster.t.Helper()
	n.cluster.Await(func() error {
		if !strings.Contains(n.Log(), "code="+code+" ") {
			return fmt.Errorf("%s has not logged the alarm %s", n.Name, code)
		}
		return nil
	})
}
