// Package client submits commands to a Tally cluster and reads its log.
//
// It believes nothing but the genesis file. Every receipt, entry and proof is checked with
// package verify before it is returned, and membership changes are followed by their handovers.
// A read gives an answer that is proved, or on which two voters agree, or else fails; only [Config] can allow one node's word.
// A receipt's result is one voter's word unless the [Command] asks to have it confirmed, as [Client.Book] does.
//
// A [Client] keeps a connection to each voter and sends to the nearest one that works. It sends a
// late command to the next voter too, always under the same id, so the command takes effect once.
// It never gives a command a new id, and callers must not either: after [ErrUnknown], submit the
// same [Command] again or look it up.
//
// Commands that are in flight together may be saved in any order. If one depends on another, wait
// for the first receipt.
package client
