package packet

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// Filter drops what comes from some IPv4 addresses, by the kernel's nftables, with no need of the program nft.
// Its table belongs to its socket, so the kernel removes it however this process ends.
type Filter struct{ socket int }

const (
	filterName                 = "tally_lab" // of the table, and of the set and the chain in it
	tableOwner                 = 2           // NFT_TABLE_F_OWNER
	addressKey                 = 7           // what nft calls ipv4_addr, so that it can list the set
	verdictDrop                = 0
	sourceOffset, addressBytes = 12, 4
	// addressesAtOnce keeps a list within the 64 KiB of one attribute.
	addressesAtOnce = 2000
)

// NewFilter adds a filter that drops nothing to the current namespace, which can have only one.
func NewFilter() (*Filter, error) {
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_NETFILTER)
	if err != nil {
		return nil, fmt.Errorf("make a packet filter: %w", err)
	}
	f, name := &Filter{socket}, text(filterName)
	step := func(kind string, settings ...[]byte) []byte {
		return nested(unix.NFTA_LIST_ELEM, attribute(unix.NFTA_EXPR_NAME, text(kind)), nested(unix.NFTA_EXPR_DATA, settings...))
	}
	err = f.commit(
		change{unix.NFT_MSG_NEWTABLE, create, [][]byte{attribute(unix.NFTA_TABLE_NAME, name), word(unix.NFTA_TABLE_FLAGS, tableOwner)}},
		change{unix.NFT_MSG_NEWSET, create, [][]byte{
			attribute(unix.NFTA_SET_TABLE, name), attribute(unix.NFTA_SET_NAME, name), word(unix.NFTA_SET_ID, 1),
			word(unix.NFTA_SET_KEY_TYPE, addressKey), word(unix.NFTA_SET_KEY_LEN, addressBytes),
		}},
		change{unix.NFT_MSG_NEWCHAIN, create, [][]byte{
			attribute(unix.NFTA_CHAIN_TABLE, name), attribute(unix.NFTA_CHAIN_NAME, name), attribute(unix.NFTA_CHAIN_TYPE, text("filter")),
			nested(unix.NFTA_CHAIN_HOOK, word(unix.NFTA_HOOK_HOOKNUM, unix.NF_INET_LOCAL_IN), word(unix.NFTA_HOOK_PRIORITY, 0)),
		}},
		change{unix.NFT_MSG_NEWRULE, create, [][]byte{
			attribute(unix.NFTA_RULE_TABLE, name), attribute(unix.NFTA_RULE_CHAIN, name),
			nested(unix.NFTA_RULE_EXPRESSIONS,
				step("payload", word(unix.NFTA_PAYLOAD_DREG, unix.NFT_REG_1), word(unix.NFTA_PAYLOAD_BASE, unix.NFT_PAYLOAD_NETWORK_HEADER),
					word(unix.NFTA_PAYLOAD_OFFSET, sourceOffset), word(unix.NFTA_PAYLOAD_LEN, addressBytes)),
				step("lookup", word(unix.NFTA_LOOKUP_SREG, unix.NFT_REG_1), attribute(unix.NFTA_LOOKUP_SET, name)),
				step("immediate", word(unix.NFTA_IMMEDIATE_DREG, unix.NFT_REG_VERDICT),
					nested(unix.NFTA_IMMEDIATE_DATA, nested(unix.NFTA_DATA_VERDICT, word(unix.NFTA_VERDICT_CODE, verdictDrop))))),
		}})
	if err != nil {
		f.Close()
		return nil, fmt.Errorf("make a packet filter, which needs root and a machine of its own: %w", err)
	}
	return f, nil
}

// Drop replaces the addresses whose packets are dropped, in one step.
func (f *Filter) Drop(sources []netip.Addr) error {
	set := slices.Concat(attribute(unix.NFTA_SET_ELEM_LIST_TABLE, text(filterName)), attribute(unix.NFTA_SET_ELEM_LIST_SET, text(filterName)))
	changes := []change{{unix.NFT_MSG_DELSETELEM, 0, [][]byte{set}}}
	for some := range slices.Chunk(sources, addressesAtOnce) {
		var elements [][]byte
		for _, source := range some {
			elements = append(elements, nested(unix.NFTA_LIST_ELEM, nested(unix.NFTA_SET_ELEM_KEY, attribute(unix.NFTA_DATA_VALUE, source.AsSlice()))))
		}
		changes = append(changes, change{unix.NFT_MSG_NEWSETELEM, unix.NLM_F_CREATE, [][]byte{set, nested(unix.NFTA_SET_ELEM_LIST_ELEMENTS, elements...)}})
	}
	return f.commit(changes...)
}

// Close removes the filter.
func (f *Filter) Close() { _ = unix.Close(f.socket) }

type change struct {
	kind, flags uint16
	attributes  [][]byte
}

// commit sends a transaction. Only its last change asks for an answer, so the first answer is either that or an error.
func (f *Filter) commit(changes ...change) error {
	bound := []byte{unix.AF_UNSPEC, unix.NFNETLINK_V0, 0, unix.NFNL_SUBSYS_NFTABLES}
	changes[len(changes)-1].flags |= unix.NLM_F_ACK
	batch := netlinkMessage(unix.NFNL_MSG_BATCH_BEGIN, 0, bound)
	for _, c := range changes {
		header := []byte{unix.NFPROTO_IPV4, unix.NFNETLINK_V0, 0, 0}
		batch = append(batch, netlinkMessage(unix.NFNL_SUBSYS_NFTABLES<<8|c.kind, c.flags, header, slices.Concat(c.attributes...))...)
	}
	return exchange(f.socket, append(batch, netlinkMessage(unix.NFNL_MSG_BATCH_END, 0, bound)...))
}

func nested(kind uint16, parts ...[]byte) []byte { return attribute(kind|unix.NLA_F_NESTED, parts...) }

// word is an attribute with a number, which nftables takes in network order.
func word(kind uint16, value uint32) []byte {
	return attribute(kind, binary.BigEndian.AppendUint32(nil, value))
}
