-- docs/export.md describes these. An account's number can be too large for a bigint.

CREATE TABLE export_position (
    only_row   boolean PRIMARY KEY DEFAULT true CHECK (only_row),
    version    integer NOT NULL,
    cluster    text    NOT NULL,
    owner      text    NOT NULL,
    next_entry bigint  NOT NULL,
    log_time   timestamptz
);

CREATE TABLE accounts (
    account numeric(20) PRIMARY KEY,
    owner   text    NOT NULL,
    asset   text    NOT NULL,
    issuing boolean NOT NULL,
    opened  bigint  NOT NULL,
    credit  bigint  NOT NULL DEFAULT 0,
    frozen  boolean NOT NULL DEFAULT false,
    closed  boolean NOT NULL DEFAULT false
);
CREATE INDEX ON accounts (owner);

CREATE TABLE entries (
    entry      bigint PRIMARY KEY,
    time       timestamptz,
    id         uuid,
    submitter  text,
    approves   numeric(20),
    requester  text,
    kind       text NOT NULL,
    outcome    text,
    reference  text,
    summary    text,
    memo       text,
    attachment bytea,
    debited    numeric(20),
    credited   numeric(20),
    amount     bigint,
    name       text,
    expires    timestamptz
);

CREATE TABLE postings (
    entry        bigint      NOT NULL,
    time         timestamptz NOT NULL,
    amount       bigint      NOT NULL,
    balance      bigint      NOT NULL,
    held         bigint      NOT NULL,
    leg          integer     NOT NULL,
    account      numeric(20) NOT NULL,
    counterparty numeric(20),
    asset        text        NOT NULL,
    PRIMARY KEY (account, entry, leg)
);
CREATE INDEX ON postings USING brin (entry, time) WITH (autosummarize);

CREATE TABLE approvers (
    entry     bigint PRIMARY KEY,
    account   numeric(20) NOT NULL,
    approver  text,
    threshold bigint      NOT NULL
);

CREATE VIEW balances AS
SELECT a.*, newest.balance, newest.held, newest.entry AS last_entry
FROM accounts a,
     LATERAL (SELECT * FROM postings p WHERE p.account = a.account ORDER BY entry DESC LIMIT 1) newest;
