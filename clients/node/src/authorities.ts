// The CAs whose certificates count. They only move forwards, by the rule of pki.Trust.Then in Go.
import { X509Certificate } from 'node:crypto';
import { fromBase64 } from './verify/wire.js';

/** The form that trust has in the log and in trust.json. */
export interface StoredTrust {
  version?: number;
  authorities?: string[];
  revoked?: Record<string, number>;
}

/** Gives that of the issuing CA with this name, or zero for a root. */
export const generation = (name: string): number => Number(/^OU=Tally issuing CA (\d+)/m.exec(name)?.[1] ?? 0);
/** Counts rotations from 1. It is zero for a CA that Tally did not make. */
const numberOf = ({ subject }: X509Certificate): number => generation(subject) || Number(/^CN=Tally CA (\d+)/m.exec(subject)?.[1] ?? 0);
const lineage = ([{ subject }]: X509Certificate[]): string => subject.match(/^O=.*/gm)?.join() ?? '';

function later(known: X509Certificate[], given: X509Certificate[]): X509Certificate[] {
  if (!given.length) return known;
  if (!known.length || lineage(known) !== lineage(given)) return given;
  const [oldestKnown, newestGiven] = [Math.min(...known.map(numberOf)), Math.max(...given.map(numberOf))];
  return [...given.filter((each) => numberOf(each) === 0 || numberOf(each) >= oldestKnown), ...known.filter((each) => numberOf(each) > newestGiven)];
}

export class Authorities {
  private constructor(readonly roots: X509Certificate[], readonly issuers: X509Certificate[]) {}

  static of(ders: Buffer[]): Authorities {
    const listed = ders.map((der) => new X509Certificate(der));
    const other = listed.find((each) => !each.ca);
    if (other) throw new Error(`the certificate of ${other.subject.replaceAll('\n', ',')} is not an authority's`);
    return new Authorities(listed.filter((each) => !generation(each.subject)), listed.filter((each) => generation(each.subject)));
  }

  static stored({ version, authorities = [] }: StoredTrust): Authorities {
    if (version !== 1) throw new Error(`this client reads trust of version 1, and this is of version ${version}`);
    return Authorities.of(authorities.map(fromBase64));
  }

  /** What is given may be older. A retired CA stays retired, and one that is newer than all given stays trusted. */
  with(given: Authorities): Authorities {
    return new Authorities(later(this.roots, given.roots), later(this.issuers, given.issuers));
  }

  isForeignTo(other: Authorities): boolean {
    return this.roots.length > 0 && other.roots.length > 0 && lineage(this.roots) !== lineage(other.roots);
  }

  get pem(): string {
    return [...this.roots, ...this.issuers].join('');
  }

  /** Demands that one of them has signed the certificate itself, under its exact name. */
  check(certificate: X509Certificate): void {
    if ([...this.roots, ...this.issuers].some((each) => each.subject === certificate.issuer && certificate.verify(each.publicKey))) return;
    throw new Error(`its certificate is from ${certificate.issuer.replaceAll('\n', ',')}, which is retired or unknown`);
  }
}
