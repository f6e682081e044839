//! The tables of `pg_catalog` for what Tidemark does not have. They are empty, and tools join them all the same.

use super::{Rows, SystemTable};
use crate::system::objects::Objects;

pub static TABLES: &[SystemTable] = &[
    SystemTable {
        name: "pg_inherits",
        oid: 2611,
        columns: "inhrelid:oid inhparent:oid inhseqno:int4 inhdetachpending:bool",
        rows: none,
    },
    SystemTable {
        name: "pg_partitioned_table",
        oid: 3350,
        columns: "partrelid:oid partstrat:char partnatts:int2 partdefid:oid partattrs:int2vector partclass:oidvector \
            partcollation:oidvector partexprs:text",
        rows: none,
    },
    SystemTable {
        name: "pg_range",
        oid: 3541,
        columns: "rngtypid:oid rngsubtype:oid rngmultitypid:oid rngcollation:oid rngsubopc:oid rngcanonical:regproc \
            rngsubdiff:regproc",
        rows: none,
    },
    // Refused while it would have rows. Psycopg reads it after a DECLARE has failed, and a refusal would hide that error.
    SystemTable {
        name: "pg_cursors",
        oid: 12077,
        columns: "name:text statement:text is_holdable:bool is_binary:bool is_scrollable:bool creation_time:timestamptz",
        rows: none,
    },
    SystemTable {
        name: "pg_event_trigger",
        oid: 3466,
        columns: "oid:oid evtname:name evtevent:name evtowner:oid evtfoid:oid evtenabled:char evttags:_text",
        rows: none,
    },
    SystemTable {
        name: "pg_policy",
        oid: 3256,
        columns: "oid:oid polname:name polrelid:oid polcmd:char polpermissive:bool polroles:_oid polqual:text \
            polwithcheck:text",
        rows: none,
    },
    SystemTable {
        name: "pg_statistic_ext",
        oid: 3381,
        columns: "oid:oid stxrelid:oid stxname:name stxnamespace:oid stxowner:oid stxstattarget:int4 stxkeys:int2vector \
            stxkind:_char stxexprs:text",
        rows: none,
    },
    SystemTable { name: "pg_publication_namespace", oid: 6237, columns: "oid:oid pnpubid:oid pnnspid:oid", rows: none },
    SystemTable {
        name: "pg_foreign_table",
        oid: 3118,
        columns: "ftrelid:oid ftserver:oid ftoptions:_text",
        rows: none,
    },
    SystemTable {
        name: "pg_foreign_server",
        oid: 1417,
        columns: "oid:oid srvname:name srvowner:oid srvfdw:oid srvtype:text srvversion:text srvacl:_text srvoptions:_text",
        rows: none,
    },
    SystemTable {
        name: "pg_foreign_data_wrapper",
        oid: 2328,
        columns: "oid:oid fdwname:name fdwowner:oid fdwhandler:oid fdwvalidator:oid fdwacl:_text fdwoptions:_text",
        rows: none,
    },
    SystemTable {
        name: "pg_default_acl",
        oid: 826,
        columns: "oid:oid defaclrole:oid defaclnamespace:oid defaclobjtype:char defaclacl:_text",
        rows: none,
    },
    SystemTable {
        name: "pg_db_role_setting",
        oid: 2964,
        columns: "setdatabase:oid setrole:oid setconfig:_text",
        rows: none,
    },
    SystemTable {
        name: "pg_shdescription",
        oid: 2396,
        columns: "objoid:oid classoid:oid description:text",
        rows: none,
    },
    SystemTable {
        name: "pg_prepared_xacts",
        oid: 12090,
        columns: "transaction:oid gid:text prepared:timestamptz owner:name database:name",
        rows: none,
    },
    SystemTable {
        name: "pg_ts_config",
        oid: 3602,
        columns: "oid:oid cfgname:name cfgnamespace:oid cfgowner:oid cfgparser:oid",
        rows: none,
    },
    SystemTable {
        name: "pg_conversion",
        oid: 2607,
        columns: "oid:oid conname:name connamespace:oid conowner:oid conforencoding:int4 contoencoding:int4 \
            conproc:regproc condefault:bool",
        rows: none,
    },
    SystemTable {
        name: "pg_policies",
        oid: 12018,
        columns: "schemaname:name tablename:name policyname:name permissive:text roles:_name cmd:text qual:text \
            with_check:text",
        rows: none,
    },
    SystemTable {
        name: "pg_init_privs",
        oid: 3394,
        columns: "objoid:oid classoid:oid objsubid:int4 privtype:char initprivs:_text",
        rows: none,
    },
    SystemTable {
        name: "pg_transform",
        oid: 3576,
        columns: "oid:oid trftype:oid trflang:oid trffromsql:regproc trftosql:regproc",
        rows: none,
    },
    SystemTable {
        name: "pg_operator",
        oid: 2617,
        columns: "oid:oid oprname:name oprnamespace:oid oprowner:oid oprkind:char oprcanmerge:bool oprcanhash:bool \
                  oprleft:oid oprright:oid oprresult:oid oprcom:oid oprnegate:oid oprcode:regproc oprrest:regproc \
                  oprjoin:regproc",
        rows: none,
    },
    SystemTable {
        name: "pg_opfamily",
        oid: 2753,
        columns: "oid:oid opfmethod:oid opfname:name opfnamespace:oid opfowner:oid",
        rows: none,
    },
    SystemTable {
        name: "pg_amop",
        oid: 2602,
        columns: "oid:oid amopfamily:oid amoplefttype:oid amoprighttype:oid amopstrategy:int2 amoppurpose:char \
                  amopopr:oid amopmethod:oid amopsortfamily:oid",
        rows: none,
    },
    SystemTable {
        name: "pg_amproc",
        oid: 2603,
        columns: "oid:oid amprocfamily:oid amproclefttype:oid amprocrighttype:oid amprocnum:int2 amproc:regproc",
        rows: none,
    },
    SystemTable {
        name: "pg_ts_parser",
        oid: 3601,
        columns: "oid:oid prsname:name prsnamespace:oid prsstart:regproc prstoken:regproc prsend:regproc \
                  prsheadline:regproc prslextype:regproc",
        rows: none,
    },
    SystemTable {
        name: "pg_ts_template",
        oid: 3764,
        columns: "oid:oid tmplname:name tmplnamespace:oid tmplinit:regproc tmpllexize:regproc",
        rows: none,
    },
    SystemTable {
        name: "pg_ts_dict",
        oid: 3600,
        columns: "oid:oid dictname:name dictnamespace:oid dictowner:oid dicttemplate:oid dictinitoption:text",
        rows: none,
    },
    SystemTable {
        name: "pg_subscription",
        oid: 6100,
        columns: "oid:oid subdbid:oid subskiplsn:text subname:name subowner:oid subenabled:bool subbinary:bool \
                  substream:bool subtwophasestate:char subdisableonerr:bool subconninfo:text subslotname:name \
                  subsynccommit:text subpublications:_text",
        rows: none,
    },
    SystemTable {
        name: "pg_largeobject_metadata",
        oid: 2995,
        columns: "oid:oid lomowner:oid lomacl:_text",
        rows: none,
    },
    SystemTable {
        name: "pg_shseclabel",
        oid: 3592,
        columns: "objoid:oid classoid:oid provider:text label:text",
        rows: none,
    },
    SystemTable {
        name: "pg_seclabels",
        oid: 12099,
        columns: "objoid:oid classoid:oid objsubid:int4 objtype:text objnamespace:oid objname:text provider:text \
                  label:text",
        rows: none,
    },
];

pub fn none(_: &Objects, _: &mut Rows) {}
