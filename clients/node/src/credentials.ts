// The user's TLS key, and the authorities and revocations in its folder.
import { X509Certificate } from 'node:crypto';
import { existsSync } from 'node:fs';
import { resolve } from 'node:path';
import { type SecureContext, createSecureContext } from 'node:tls';
import { AsnConvert } from '@peculiar/asn1-schema';
import { CertificateList } from '@peculiar/asn1-x509';
import { Authorities, type StoredTrust } from './authorities.js';
import { messageOf } from './errors.js';
import { type Settings, readText } from './settings.js';
import { concat, hex, sha256, sized, text, u64, u8, utf8 } from './verify/wire.js';

const BACKDATED_SECONDS = 24 * 60 * 60;
const ROLES = ['voter', 'learner', 'client', 'reader', 'admin', 'monitor', 'notary', 'viewer'];
/** As the time of a name's revocation, which then covers no certificate. */
const ONLY_MARKED = 1;
/** As a tenure: that of a renewal of a certificate that stated none. */
const DATED = 1;

/** What a TLS certificate says of its holder. The tenure tells a name's successive holders apart. */
export interface Identity {
  readonly name: string;
  readonly roles: string[];
  readonly tenure: number;
}

interface Loaded {
  identity: Identity;
  certificate: Buffer;
  /** The credential file's text. */
  own: string;
  authorities: Authorities;
  context: SecureContext;
  /** The Unix time of each revocation, by serial number. */
  revoked: Map<bigint, number>;
}

export const isNode = ({ roles }: Identity): boolean => roles.includes('voter') || roles.includes('learner');
export const serial = (digits: string): bigint => BigInt(`0x${digits}`);
const startOf = (certificate: X509Certificate): number => Date.parse(certificate.validFrom) / 1000;

export function identityOf(certificate: X509Certificate): Identity {
  const { CN, OU, serialNumber } = certificate.toLegacyObject().subject as unknown as Record<string, string | string[] | undefined>;
  const stated = Number(serialNumber ?? DATED);
  return { name: String(CN), roles: [OU ?? []].flat(), tenure: stated === DATED ? startOf(certificate) + BACKDATED_SECONDS : stated };
}

/** Gives the hash by which the log lists a key. */
export function fingerprint(certificate: X509Certificate, { name, roles }: Identity): Buffer {
  const who = `${name} (${ROLES.filter((role) => roles.includes(role)).join(',')})`;
  const [number, key] = [serial(certificate.serialNumber).toString(16), certificate.publicKey.export({ type: 'spki', format: 'der' })];
  return sha256(utf8('tally holder 1'), text(who), text(number), u64(BigInt(startOf(certificate))), sized(key));
}

function blocks(pem: string, label: string): Buffer[] {
  return [...pem.matchAll(new RegExp(`-----BEGIN ${label}-----([^-]+)-----END`, 'g'))].map((block) => Buffer.from(block[1], 'base64'));
}

function revocations(ca: string, kept?: StoredTrust): Loaded['revoked'] {
  const listed = blocks(ca, 'X509 CRL').flatMap((der) => [...(AsnConvert.parse(der, CertificateList).tbsCertList.revokedCertificates ?? [])]);
  const filed = listed.map((each) => [hex(new Uint8Array(each.userCertificate)), each.revocationDate.getTime().getTime() / 1000] as const);
  const logged = Object.entries(kept?.revoked ?? {});
  return new Map([...filed, ...logged].sort((a, b) => a[1] - b[1]).map(([digits, time]) => [serial(digits), time])); // The latest time counts.
}

export function checkUnrevoked(revoked: Loaded['revoked'], certificate: X509Certificate): void {
  const node = identityOf(certificate);
  const revocationOf = (name: Uint8Array): number => revoked.get(serial(hex(sha256(utf8('tally revoked name\0'), name).subarray(0, 16)))) ?? 0;
  const nameRevoked = revocationOf(utf8(node.name));
  if (revoked.has(serial(certificate.serialNumber)) || (nameRevoked > ONLY_MARKED && node.tenure <= nameRevoked)) {
    throw new Error(`the certificate of ${node.name} is revoked`);
  }
  if (revocationOf(concat(u8(0), fingerprint(certificate, node)))) throw new Error(`a renewal has replaced this key of ${node.name}`);
}

function withFolder(known: Authorities | undefined, ca: string, stored?: StoredTrust): Authorities {
  const filed = Authorities.of(blocks(ca, 'CERTIFICATE'));
  if (filed.roots.length === 0) throw new Error('there is no authority');
  if (known?.isForeignTo(filed)) throw new Error("the authorities are now another cluster's");
  const kept = stored ? Authorities.stored(stored) : filed;
  const inFolder = kept.isForeignTo(filed) ? filed : kept.with(filed);
  return known?.with(inFolder) ?? inFolder;
}

const contextOf = (own: string, { pem }: Authorities): SecureContext => createSecureContext({ cert: own, key: own, ca: pem, minVersion: 'TLSv1.3' });

/** Each new connection uses the files as they then are, and the newest CAs that they or the log have shown. */
export class Credentials {
  #texts = '';
  #loaded: Loaded;

  constructor(private readonly settings: Settings) {
    this.#loaded = this.#load();
  }

  get identity(): Identity {
    return this.#loaded.identity;
  }

  get certificate(): Buffer {
    return this.#loaded.certificate;
  }

  context(): SecureContext {
    try {
      this.#loaded = this.#load(this.#loaded);
    } catch (error) {
      process.emitWarning(`keeping the credential that is in use: ${messageOf(error)}`, 'Tally');
    }
    return this.#loaded.context;
  }

  learn(logged: Authorities): void {
    const { own, authorities: known } = this.#loaded;
    const authorities = known.with(logged);
    if (authorities.pem !== known.pem) this.#loaded = { ...this.#loaded, authorities, context: contextOf(own, authorities) };
  }

  #load(before?: Loaded): Loaded {
    const { credential, ca } = this.settings;
    const learnedFile = resolve(ca, '..', 'trust.json');
    const [own, filed, learned] = [readText(credential), readText(ca), existsSync(learnedFile) ? readText(learnedFile) : '{}'];
    if (before && this.#texts === own + filed + learned) return before;
    this.#texts = own + filed + learned;
    try {
      const certificate = new X509Certificate(own);
      const identity = identityOf(certificate);
      if (before && before.identity.name !== identity.name) throw new Error(`it is now that of ${identity.name}`);
      const kept = (JSON.parse(learned) as { trust?: StoredTrust }).trust;
      const authorities = withFolder(before?.authorities, filed, kept);
      return { identity, certificate: certificate.raw, own, authorities, context: contextOf(own, authorities), revoked: revocations(filed, kept) };
    } catch (cause) {
      throw new Error(`cannot use ${credential} with ${ca} and any trust.json beside it: ${messageOf(cause)}`, { cause });
    }
  }

  /** Accepts a server for its role, and not for its host name, so that it may stand behind a balancer. */
  judge(certificate: X509Certificate): Identity {
    const node = identityOf(certificate);
    this.#loaded.authorities.check(certificate);
    checkUnrevoked(this.#loaded.revoked, certificate);
    if (!isNode(node)) throw new Error(`${node.name} answers there, and is neither a voter nor a learner`);
    return node;
  }
}
