// A user's connection.json.
import { readFileSync, statSync } from 'node:fs';
import { resolve } from 'node:path';
import { messageOf } from './errors.js';
import { Genesis } from './verify/genesis.js';
import { demand } from './verify/wire.js';

export interface Settings {
  readonly genesis: Genesis;
  readonly credential: string;
  readonly ca: string;
  readonly proxy: string;
  readonly learners: string[];
  readonly voters: string[];
  readonly branches: string[];
}

type Fields = Partial<Omit<Settings, 'genesis'> & { version: number; genesis: string }>;

export const readText = (file: string): string => new TextDecoder().decode(readFileSync(file));

function isAddress(address: string): boolean {
  const port = Number(/^[\w.:%[\]-]+:(\d{1,5})$/.exec(address)?.[1]);
  return port > 0 && port < 2 ** 16;
}

function addresses(list: string[]): string[] {
  demand(Array.isArray(list) && list.every(isAddress), `${String(list)} is not a list of addresses like host:port`);
  return [...new Set(list)];
}

/** Reads the file, or the one in a folder. */
export function readSettings(place: string): Settings {
  const file = resolve(place, statSync(place).isDirectory() ? 'connection.json' : '');
  try {
    const { version, genesis: genesisFile, credential, ca, proxy = '', learners, voters, branches, ...unknown } = JSON.parse(readText(file)) as Fields;
    const odd = Object.keys(unknown);
    demand(odd.length === 0, `these fields are unknown: ${odd.join(', ')}`);
    demand(version === 1 && genesisFile && credential && ca, 'it needs version 1, and the fields genesis, credential and ca');
    demand(proxy === '' || isAddress(/^socks5:\/\/(?:.*@)?([^/]+)\/?$/.exec(proxy)?.[1] ?? ''), 'the proxy must look like socks5://host:port');
    const beside = (name: string): string => resolve(file, '..', name);
    const genesis = new Genesis(readText(beside(genesisFile)));
    demand(genesis.machine === 'ledger', `the cluster runs the state machine ${genesis.machine}, and not the ledger`);
    const lists = { learners: addresses(learners ?? []), voters: addresses(voters ?? []), branches: addresses(branches ?? []) };
    return { genesis, credential: beside(credential), ca: beside(ca), proxy, ...lists };
  } catch (cause) {
    throw new Error(`${file}: ${messageOf(cause)}`, { cause });
  }
}
