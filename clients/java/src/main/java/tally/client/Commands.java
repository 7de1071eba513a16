package tally.client;

import static tally.client.Checks.check;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import tally.v1.LedgerCommandOuterClass.ApproverCommand;
import tally.v1.LedgerCommandOuterClass.BeginRunCommand;
import tally.v1.LedgerCommandOuterClass.LedgerCommand;
import tally.v1.LedgerCommandOuterClass.LedgerCommand.KindCase;
import tally.v1.LedgerCommandOuterClass.OpenCommand;
import tally.v1.LedgerCommandOuterClass.RangeCommand;
import tally.v1.LedgerCommandOuterClass.ReturnCommand;
import tally.v1.LedgerCommandOuterClass.TransferCommand;
import tally.verify.Encoder;

/** The bytes of the ledger's commands, as spec/ledger-formats.md gives them. */
final class Commands {
  static final int OPEN = 1;
  static final int TRANSFER = 2;
  static final int LEGS = 3;
  static final int HOLD = 4;
  static final int POST = 5;
  static final int VOID = 6;
  static final int MANDATE = 7;
  static final int RETURN = 8;
  static final int LIMIT = 9;
  static final int FREEZE = 10;
  static final int CLOSE = 11;
  static final int RESERVE = 12;
  static final int NOTE = 13;
  static final int REFERENCED = 14;
  static final int BEGIN_RUN = 17;
  static final int RUN_LINE = 18;
  static final int CLOSE_BATCH = 19;
  static final int POST_OF_PLACER = 20;
  static final int VOID_OF_PLACER = 21;
  static final int BEGIN_MARKED_RUN = 22;
  static final int RETRY = 23;
  static final int IN_ASSETS = 24;
  static final int DEFINE = 25;
  static final int OPEN_TO_BE_INVITED = 26;
  static final int APPROVER = 28;
  static final int APPROVE = 29;
  static final int REJECT = 30;
  static final int PREPARE = 31;
  static final int SETTLE = 32;
  private static final int ENCODING = 2;
  private static final int MAX_OPEN = 100_000;
  private static final int MAX_LEGS = 10_000;
  private static final int MAX_DECIMALS = 18;
  private static final int DIGEST = 16;
  private static final BigDecimal MAX_TIMEOUT = BigDecimal.valueOf(366L * 86_400_000);
  private static final Map<String, Integer> UNITS = Map.of("ms", 1, "s", 1000, "m", 60_000, "h", 3_600_000);
  private static final Pattern SPAN = Pattern.compile("(\\d+(?:\\.\\d+)?)(ms|s|m|h)");
  /** Once a resend has to go under a new id, only its reference keeps one of these from taking effect twice, and tells that it has paid. */
  private static final Set<KindCase> NEED_REFERENCE =
      Set.of(KindCase.TRANSFER, KindCase.LEGS, KindCase.HOLD, KindCase.POST, KindCase.RETURN, KindCase.MANDATE, KindCase.SETTLE);

  private Commands() {}

  static ByteString encode(Payment p) {
    Encoder transfer = new Encoder().u8(TRANSFER).u64(p.from()).u64(p.to()).u64(p.amount()).text(p.payee());
    return referenced(new Encoder().u8(ENCODING), p.reference(), p.date(), p.after()).raw(inAsset(transfer, p.asset()).toArray()).toBytes();
  }

  /** Throws {@link IllegalArgumentException} for what the ledger would never book. */
  static ByteString encode(LedgerCommand c) {
    KindCase kind = c.getKindCase();
    Encoder operation = operation(c);
    check(!c.hasLine(), "only entries of earlier versions have a line");
    check(c.hasReference() || !NEED_REFERENCE.contains(kind), kind + " needs a reference, so that it is safe to send again");
    check(c.hasReference() || c.getOpen().getAmount() == 0, "an open with an amount needs a reference, so that it is safe to send again");
    check(c.getAfter() == 0 || c.hasReference() && !c.hasRunLine(), "after needs a reference, and a line of a batch has none");
    check(!(c.hasBeginRun() || c.hasCloseBatch()) || !(c.hasReference() || c.hasRunLine()), kind + " takes no reference and is no line");
    Encoder out = new Encoder().u8(ENCODING);
    if (c.hasRunLine()) {
      out.u8(RUN_LINE).u64(c.getRunLine().getRun()).u32(c.getRunLine().getTurn()).u32(c.getRunLine().getPlace());
    }
    if (c.hasApprove()) {
      check(c.hasReference() && c.getAfter() == 0 && !c.hasRunLine(), "approve needs a reference, names no refusal and is no line");
      out.u8(APPROVE).u64(need(c.getApprove(), "entry")).text(Checks.name("the submitter", c.getApprove().getSubmitter()))
          .text(Checks.reference("the reference", c.getReference().getText())).u64(Checks.date(date(c.getReference().getDate())));
    } else if (c.hasReference()) {
      referenced(out, Checks.reference("the reference", c.getReference().getText()), date(c.getReference().getDate()), c.getAfter());
    }
    return out.raw(operation.toArray()).toBytes();
  }

  private static Encoder referenced(Encoder out, String text, Optional<Instant> date, long after) {
    return (after == 0 ? out.u8(REFERENCED) : out.u8(RETRY).u64(after)).text(text).u64(Checks.date(date));
  }

  private static Encoder operation(LedgerCommand c) {
    Encoder out = new Encoder();
    return switch (c.getKindCase()) {
      case OPEN -> open(out, c.getOpen());
      case TRANSFER -> inAsset(leg(out.u8(TRANSFER), c.getTransfer(), c.getTransfer().getPayee()), c.getTransfer().getAsset());
      case LEGS -> legs(out, c.getLegs().getTransfersList());
      case HOLD -> inAsset(leg(out.u8(HOLD), c.getHold(), c.getHold().getPayee()).u64(timeout(c.getHold().getTimeout())), c.getHold().getAsset());
      case POST -> inAsset(hold(out, POST, POST_OF_PLACER, c.getPost().hasHold(), c.getPost().getHoldReference(), c.getPost().getPlacer())
          .u64(amount(c.getPost(), "amount", 1)), c.getPost().getAsset());
      case VOID -> hold(out, VOID, VOID_OF_PLACER, c.getVoid().hasHold(), c.getVoid().getHoldReference(), c.getVoid().getPlacer());
      case MANDATE -> inAsset(out.u8(MANDATE).u64(need(c.getMandate(), "account")).text(Checks.name("the name", c.getMandate().getName()))
          .u64(amount(c.getMandate(), "limit", 0)), c.getMandate().getAsset());
      case RETURN -> payBack(out, c.getReturn());
      case LIMIT -> inAsset(out.u8(LIMIT).u64(need(c.getLimit(), "account")).u64(amount(c.getLimit(), "credit", 0)), c.getLimit().getAsset());
      case FREEZE -> out.u8(FREEZE).u64(need(c.getFreeze(), "account")).u8(1);
      case UNFREEZE -> out.u8(FREEZE).u64(need(c.getUnfreeze(), "account")).u8(0);
      case CLOSE -> out.u8(CLOSE).u64(need(c.getClose(), "account"));
      case RESERVE -> range(out, c.getReserve()).u8(0);
      case RELEASE -> range(out, c.getRelease()).u8(1);
      case DEFINE -> out.u8(DEFINE).text(Checks.asset(c.getDefine().getAsset())).u8(decimals(need(c.getDefine(), "decimals")));
      case APPROVER -> approver(out.u8(APPROVER).u64(need(c.getApprover(), "account")), c.getApprover());
      case REJECT -> out.u8(REJECT).u64(need(c.getReject(), "entry"));
      case PREPARE -> bareLegs(cycle(out.u8(PREPARE), c.getPrepare(), c.getPrepare().getAsset()), c.getPrepare().getTransfersList());
      case SETTLE -> cycle(out.u8(SETTLE), c.getSettle(), c.getSettle().getAsset()).u64(need(c.getSettle(), "prepared"));
      case OPAQUE -> out.u8(NOTE).text(Checks.unicode("the text", c.getOpaque()));
      case BEGIN_RUN -> beginRun(out, c.getBeginRun());
      case CLOSE_BATCH -> out.u8(CLOSE_BATCH).text(Checks.reference("the batch", c.getCloseBatch().getBatch()));
      default -> throw new IllegalArgumentException("it needs one of the commands of docs/ledger.md, such as open or transfer");
    };
  }

  /** A missing account or amount would otherwise count as 0. */
  private static long need(Message m, String name) {
    FieldDescriptor field = m.getDescriptorForType().findFieldByName(name);
    check(m.hasField(field), name + " is missing");
    return ((Number) m.getField(field)).longValue();
  }

  private static long amount(Message m, String name, int least) {
    return Checks.atLeast(least, name, need(m, name));
  }

  private static Encoder amounts(Encoder out, Message m, String amount) {
    Checks.accounts(need(m, "from"), need(m, "to"));
    return out.u64(need(m, "from")).u64(need(m, "to")).u64(amount(m, amount, 1));
  }

  private static Encoder leg(Encoder out, Message m, String payee) {
    return amounts(out, m, "amount").text(Checks.optionalName("the payee", payee));
  }

  private static Encoder inAsset(Encoder operation, String asset) {
    return asset.isEmpty() ? operation : new Encoder().u8(IN_ASSETS).raw(operation.toArray()).text(Checks.asset(asset));
  }

  private static Encoder legs(Encoder out, List<TransferCommand> legs) {
    check(!legs.isEmpty() && legs.size() <= MAX_LEGS, "a command has 1 to 10,000 legs");
    boolean inAssets = legs.stream().anyMatch(leg -> !leg.getAsset().isEmpty());
    (inAssets ? out.u8(IN_ASSETS) : out).u8(LEGS).u32(legs.size());
    legs.forEach(leg -> leg(out, leg, leg.getPayee()));
    if (inAssets) {
      legs.forEach(leg -> out.text(Checks.asset(leg.getAsset())));
    }
    return out;
  }

  private static Encoder hold(Encoder out, int own, int ofPlacer, boolean byIndex, String reference, String placer) {
    check(!byIndex, "name the hold by its hold_reference, and not by its index");
    out.u8(placer.isEmpty() ? own : ofPlacer).u64(0).text(Checks.reference("hold_reference", reference));
    return placer.isEmpty() ? out : out.text(Checks.name("the placer", placer));
  }

  private static Encoder open(Encoder out, OpenCommand m) {
    long first = need(m, "account");
    int count = m.getCount() == 0 ? 1 : m.getCount();
    check(count > 0 && count <= MAX_OPEN && Long.compareUnsigned(first + count - 1, first) >= 0,
        "the count must be at most 100,000, and stay within the account numbers");
    boolean funded = m.hasAmount() ? m.getAmount() != 0 : m.hasFrom();
    return out.u8(m.getToBeInvited() ? OPEN_TO_BE_INVITED : OPEN).u64(first).u32(count).u8(m.getIssuing() ? 1 : 0)
        .u64(funded ? need(m, "from") : 0).u64(funded ? amount(m, "amount", 1) : 0)
        .text(Checks.optionalName("the owner", m.getOwner())).text(Checks.asset(m.getAsset()));
  }

  private static Encoder payBack(Encoder out, ReturnCommand m) {
    out.u8(RETURN).text(Checks.name("the submitter", m.getSubmitter())).text(Checks.reference("payment_reference", m.getPaymentReference()));
    return inAsset(amounts(out.u64(Checks.date(date(m.getPaymentDate()))), m, "paid").u64(amount(m, "amount", 1)), m.getAsset());
  }

  private static Encoder approver(Encoder out, ApproverCommand m) {
    if (m.getName().isEmpty() && !m.hasThreshold() && m.getTimeout().isEmpty()) {
      return out.text("").u64(0).u64(0);
    }
    return out.text(Checks.name("the approver", m.getName())).u64(amount(m, "threshold", 0)).u64(timeout(m.getTimeout()));
  }

  private static Encoder cycle(Encoder out, Message m, String asset) {
    check(Long.compareUnsigned(need(m, "since"), need(m, "until")) < 0, "the cycle is empty");
    return out.text(Checks.asset(asset)).u64(need(m, "since")).u64(need(m, "until"));
  }

  private static Encoder bareLegs(Encoder out, List<TransferCommand> legs) {
    check(legs.size() <= MAX_LEGS && legs.stream().allMatch(leg -> leg.getPayee().isEmpty() && leg.getAsset().isEmpty()),
        "a cycle has up to 10,000 bare legs");
    out.u32(legs.size());
    legs.forEach(leg -> amounts(out, leg, "amount"));
    return out;
  }

  private static Encoder range(Encoder out, RangeCommand m) {
    check(Long.compareUnsigned(need(m, "first"), need(m, "last")) <= 0, "the range's first number is above its last");
    return out.u8(RESERVE).u64(m.getFirst()).u64(m.getLast()).text(Checks.optionalName("the owner", m.getOwner()));
  }

  private static Encoder beginRun(Encoder out, BeginRunCommand m) {
    boolean marked = m.getCompared() != 0 || m.getAsked() != 0;
    out.u8(marked ? BEGIN_MARKED_RUN : BEGIN_RUN).text(Checks.reference("the batch", m.getBatch())).u64(m.getRun())
        .raw(digest(m.getPaid())).raw(digest(m.getFile())).u32(m.getLines()).u64(m.getWaived());
    return marked ? out.u64(m.getCompared()).u64(m.getAsked()) : out;
  }

  private static byte[] digest(ByteString value) {
    check(value.isEmpty() || value.size() == DIGEST, "a digest has 16 bytes");
    return value.isEmpty() ? new byte[DIGEST] : value.toByteArray();
  }

  private static int decimals(long places) {
    check(places >= 0 && places <= MAX_DECIMALS, "an asset has at most 18 decimals");
    return (int) places;
  }

  private static Optional<Instant> date(String text) {
    try {
      return Optional.of(text).filter(given -> !given.isEmpty()).map(given -> given.contains("T")
          ? OffsetDateTime.parse(given).toInstant() : LocalDate.parse(given).atStartOfDay(ZoneOffset.UTC).toInstant());
    } catch (DateTimeException e) {
      throw new IllegalArgumentException("give a date such as 2027-01-05 or 2027-01-05T09:30:00Z, not " + text, e);
    }
  }

  private static long timeout(String text) {
    BigDecimal total = SPAN.matcher(text).results().map(span -> new BigDecimal(span.group(1)).multiply(BigDecimal.valueOf(UNITS.get(span.group(2)))))
        .reduce(BigDecimal.ZERO, BigDecimal::add);
    check(SPAN.matcher(text).replaceAll("").isEmpty() && total.compareTo(MAX_TIMEOUT) <= 0 && total.longValue() > 0,
        "the timeout must be like 90s or 72h, and at most 366 days");
    return total.longValue();
  }
}
