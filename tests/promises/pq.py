"""A thin client on libpq, so that answers stay text and parameters can be sent with no type. Also a scratch PostgreSQL."""
import contextlib, ctypes, os, subprocess, tempfile
from ctypes import c_char_p, c_int, c_void_p
from common import as_migration

POSTGRES = os.environ.get("POSTGRES_BIN", "/usr/lib/postgresql/15/bin")
lib, Notice = ctypes.CDLL("libpq.so.5"), ctypes.CFUNCTYPE(None, c_void_p, c_char_p)
PIPELINE_SYNC = 10
P, S, I = c_void_p, c_char_p, c_int
for name, (result, *arguments) in dict(
    connectdb=(P, S), status=(I, P), errorMessage=(S, P), finish=(None, P), setNoticeProcessor=(P, P, Notice, P), sendQuery=(I, P, S),
    sendPrepare=(I, P, S, S, I, P), sendQueryPrepared=(I, P, S, I, P, P, P, I),
    sendQueryParams=(I, P, S, I, P, P, P, P, I), getResult=(P, P), resultStatus=(I, P), resultErrorField=(S, P, I), ntuples=(I, P), nfields=(I, P),
    fname=(S, P, I), getvalue=(S, P, I, I), getisnull=(I, P, I, I), cmdStatus=(S, P), clear=(None, P), transactionStatus=(I, P),
    enterPipelineMode=(I, P), exitPipelineMode=(I, P), pipelineSync=(I, P),
).items():
    getattr(lib, f"PQ{name}").restype, getattr(lib, f"PQ{name}").argtypes = result, arguments


class Error(Exception):
    """`code` is None if the connection was lost. `answers` are those that came before it."""

    def __init__(self, code, message):
        super().__init__(f"{code}: {message}")
        self.code, self.answers = code, []


class Connection:
    is_migrating = False
    # For the transaction of the next `run`. Its SET goes in the same string or pipeline.
    request_id = None

    def __init__(self, dsn):
        self.handle, self.notices, self.prepared = lib.PQconnectdb(dsn.encode()), [], {}
        if lib.PQstatus(self.handle):
            message = lib.PQerrorMessage(self.handle).decode()
            self.close()
            raise Error(None, message)
        self.listener = Notice(lambda _, text: self.notices.append(text.decode()))
        lib.PQsetNoticeProcessor(self.handle, self.listener, None)

    def close(self):
        if self.handle:
            lib.PQfinish(self.handle)
        self.handle = None

    def in_block(self):
        return lib.PQtransactionStatus(self.handle) in (2, 3)

    def choose_scope(self, text):
        """From a statement that drops a table or a column to the end of its transaction, the scope is 'all'."""
        if (migrates := as_migration(text) != text) or self.is_migrating and not self.in_block():
            # If this fails, so does the statement.
            with contextlib.suppress(Error):
                self.receive(lib.PQsendQuery(self.handle, b"SET tidemark.scope = 'all'" if migrates else b"RESET tidemark.scope"))
                self.is_migrating = migrates

    def run(self, text, parameters=None):
        """For each statement, its tag, the names of its columns and its rows."""
        self.choose_scope(text)
        if id := self.request_id:
            self.request_id = None
            return self.run_named(f"SET tidemark.request_id = '{id}'", text, parameters)
        if parameters is None:
            sent = lib.PQsendQuery(self.handle, text.encode())
        else:
            values = (S * len(parameters))(*[value.encode() for value in parameters])
            sent = lib.PQsendQueryParams(self.handle, text.encode(), len(parameters), None, values, None, None, 0)
        return self.receive(sent)

    def run_named(self, naming, text, parameters):
        if parameters is None:
            try:
                return self.receive(lib.PQsendQuery(self.handle, f"{naming}; {text}".encode()))[1:]
            except Error as error:
                error.answers = error.answers[1:]
                raise
        values = (S * len(parameters))(*[value.encode() for value in parameters])
        sent = lib.PQenterPipelineMode(self.handle) and lib.PQsendQueryParams(self.handle, naming.encode(), 0, None, None, None, None, 0)
        sent = sent and lib.PQsendQueryParams(self.handle, text.encode(), len(parameters), None, values, None, None, 0) and lib.PQpipelineSync(self.handle)
        self.receive(sent)
        try:
            answers = self.receive(sent)
        finally:
            # What answers the Sync: the commit's error if there is one, and the end of the pipeline.
            try:
                self.receive(sent)
            finally:
                lib.PQclear(lib.PQgetResult(self.handle))
                lib.PQexitPipelineMode(self.handle)
        return answers

    def run_prepared(self, text, parameters=()):
        """Prepares it once, and then only executes it."""
        self.choose_scope(text)
        if text not in self.prepared:
            self.receive(lib.PQsendPrepare(self.handle, name := os.urandom(8).hex().encode(), text.encode(), 0, None))
            self.prepared[text] = name
        values = (S * len(parameters))(*[str(value).encode() for value in parameters])
        return self.receive(lib.PQsendQueryPrepared(self.handle, self.prepared[text], len(parameters), values, None, None, 0))

    def receive(self, sent):
        answers, error = [], None if sent else Error(None, "not sent")
        while result := lib.PQgetResult(self.handle):
            if lib.PQresultStatus(result) == PIPELINE_SYNC:
                pass
            elif lib.PQresultStatus(result) > 4:
                code, message = (lib.PQresultErrorField(result, ord(field)) for field in "CM")
                error = error or Error(code and code.decode(), (message or b"lost").decode())
            else:
                columns = range(lib.PQnfields(result))
                rows = [[None if lib.PQgetisnull(result, r, c) else lib.PQgetvalue(result, r, c).decode() for c in columns] for r in range(lib.PQntuples(result))]
                answers.append([lib.PQcmdStatus(result).decode(), [lib.PQfname(result, c).decode() for c in columns], rows])
            lib.PQclear(result)
        if error:
            error.answers = answers
            raise error
        return answers

    def rows(self, text):
        return self.run(text)[-1][2]


@contextlib.contextmanager
def postgres():
    with tempfile.TemporaryDirectory() as tmp:
        os.chmod(tmp, 0o777)
        quietly = dict(check=True, stdout=subprocess.DEVNULL, cwd=tmp, user="nobody" if os.geteuid() == 0 else None)
        subprocess.run([f"{POSTGRES}/initdb", "-N", "-A", "trust", "-U", "judge", "--locale=C", "-E", "UTF8", f"{tmp}/data"], **quietly)
        control = [f"{POSTGRES}/pg_ctl", "-D", f"{tmp}/data", "-l", f"{tmp}/log"]
        subprocess.run([*control, "-o", f"-k {tmp} -c listen_addresses= -c fsync=off", "start"], **quietly)
        try:
            yield Connection(f"host={tmp} user=judge dbname=postgres")
        finally:
            subprocess.run([*control, "-m", "immediate", "stop"], **quietly)
