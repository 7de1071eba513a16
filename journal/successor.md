# Founding a successor

## Problem

After two voters are lost, the survivors are on different hosts, the longest log may be on a learner, and a learner may have served more
than the successor keeps. These choices were reasoned about and tested, not measured.

## Offline steps, not an online protocol

An admin call on the surviving voter would be one command. But it would run beside the old cluster's core, could not prove that its old keys
were gone, and would not see a learner that is down. Three offline commands pass only small public files. The survivor makes its new key
where it will be used.

## The voters copy the base through the feed

The first plan had the operator back up the longest node and restore it into a voter. Letting the voters follow the feed up to the base is
less to get wrong. The first drill stalled: a voter prefers other voters as sources, so all three waited on each other one entry short of the
base, which only a learner held. A voter that lacks the base is now no source for another.

## One mark across the succession

A learner's mark is named for the first cluster of the line, not the present one. Otherwise a new genesis would find no mark, pass a barrier,
and quietly take back what the learner had served. A mark that belongs to another boot cannot open the gate, but is still kept as a lower bound.

## What is carried

At first a successor took only the longest full log, and dropped the survivor's votes, the archive's entries and the thin learners'.
[bugs/consensus-1.md](bugs/consensus-1.md) says how they are kept now.
