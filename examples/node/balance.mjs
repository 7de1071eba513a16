// Reads an account's balance, and takes no node's word for it or for how fresh it is.
//
//   node balance.mjs USER_FOLDER ACCOUNT [NODE_ADDRESS...]
import { randomBytes } from 'node:crypto';
import { Connection } from './connection.mjs';
import { State, checkBalance, checkBarrier } from './state.mjs';
import { parseNote, require } from './tally.mjs';

const [folder, account, ...addresses] = process.argv.slice(2);
if (!/^\d+$/.test(account)) {
  console.error('usage: node balance.mjs USER_FOLDER ACCOUNT [NODE_ADDRESS...]');
  process.exit(2);
}
try {
  const cluster = new Connection(folder, addresses);
  const challenge = randomBytes(16);
  const barrier = await cluster.call('LogService/Barrier', { challenge: challenge.toString('base64') });
  await cluster.reach(parseNote(barrier.certificate));
  const fresh = checkBarrier(cluster.trust, challenge, barrier);

  const answer = await cluster.call('LedgerService/GetBalance', { account, prove: true, provedIndex: `${fresh}` });
  require(answer.state, 'the node has no state hash yet');
  await cluster.reach(parseNote(answer.state.certificate));
  const state = new State(cluster.trust, answer.state);
  require(state.size >= fresh, 'the state is older than the barrier');
  const balance = checkBalance(state, BigInt(account), answer.rows);
  console.log(`account ${account} ${balance === undefined ? 'is not open' : `holds ${balance}`}, proved at index ${state.size}`);
} catch (error) {
  console.error(`no proved balance: ${error.message}`);
  process.exit(1);
}
