import { INVALID_ARGUMENT, type Node, NodeError, UNIMPLEMENTED } from './node.js';
import { LedgerService } from './tally/v1/ledger_pb.js';

/** What an account holds. */
export interface Asset {
  /** Empty for the cluster's unnamed asset. */
  readonly code: string;
  /** With 2, an amount of 1250 is 12.50. It is undefined until the issuer has defined the asset, and then never changes. */
  readonly decimals: number | undefined;
}

/** Returns one node's word, which may be a refusal. */
export async function readAsset(node: Node, account: bigint): Promise<Asset | [code: string, detail: string]> {
  try {
    const { found, asset, decimals } = await node.call(LedgerService.method.getAsset, { of: { case: 'account', value: account }, freshness: { barrier: true } });
    return found ? { code: asset, decimals } : ['no_account', `account ${account} is not open`];
  } catch (error) {
    if (!(error instanceof NodeError && [INVALID_ARGUMENT, UNIMPLEMENTED].includes(error.code))) throw error;
    return ['invalid', 'the cluster knows no decimal places until tally upgrade finish has been run'];
  }
}
