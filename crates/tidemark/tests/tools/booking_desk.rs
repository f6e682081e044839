//! Follows the guide of `examples/django`: runs the commands of each step, and then uses the application in a browser.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::os::unix::fs::symlink;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process_group};

use crate::postgres::{PROGRAMS, Postgres};
use crate::quick_starts::{TOOLS, install_tools};
use crate::support::browser::Browser;
use crate::support::{Cluster, eventually};

const EXAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/django");
const GUIDE: &str = include_str!("../../../../examples/django/README.md");

#[test]
fn the_booking_desk_goes_from_one_postgres_to_three_ports() {
    install_tools();
    let (postgres, cluster, browser) = (Postgres::start(), Cluster::new("", ""), Browser::start());
    let mut guide = Guide::start(&cluster, &postgres);

    guide.follow_step(1);
    let desk = guide.desk(&browser, 8000);
    desk.book("kestrel", "BOX1", "BOX1 is booked.");
    fill_kestrel_and_free_a_slot(&mut guide, &desk);

    guide.follow_step(2);
    let singapore = guide.desk(&browser, 8001);
    singapore.book("kestrel", "BOX1", "BOX1 already has a slot on Kestrel.");
    fill_kestrel_and_free_a_slot(&mut guide, &singapore);

    guide.follow_step(3);
    let (rotterdam, los_angeles) = (guide.desk(&browser, 8002), guide.desk(&browser, 8003));
    rotterdam.book("gannet", "BOX4", "BOX4 is booked.");
    singapore.await_free("gannet", "11 of 12");
    los_angeles.await_free("kestrel", "1 of 2");
    rotterdam.press("//button[@id='berth']", "The berth is closed.");
    cluster.await_rows("SGSIN", "SELECT is_open FROM desk_berth WHERE port = 'NLRTM'", "f");
    singapore.book("albatross", "BOX5", "NLRTM has closed its berth.");
    rotterdam.press("//button[@id='berth']", "The berth is open.");
    cluster.await_rows("SGSIN", "SELECT is_open FROM desk_berth WHERE port = 'NLRTM'", "t");
    singapore.await_free("puffin", "4 of 4");
    singapore.await_free("condor", "10 of 10");

    guide.follow_step(4);
    singapore.book("petrel", "BOX6", "BOX6 is booked.");
    los_angeles.book("condor", "BOX7", "BOX7 is booked.");
    rotterdam.book("puffin", "BOX8", "BOX8 is booked.");
    rotterdam.await_free("puffin", "3 of 4");
    singapore.await_free("condor", "9 of 10");
    singapore.await_free("puffin", "4 of 4");
    singapore.press("//button[@id='berth']", "A port that must agree is out of reach");
    let stalled = "SELECT owner FROM tidemark.copies WHERE table_name = 'desk_berth' AND lag_ms > 3000";
    cluster.await_rows("SGSIN", stalled, "NLRTM");
    singapore.book("albatross", "BOX5", "We have no recent news from another port");

    guide.follow_step(5);
    singapore.await_free("puffin", "3 of 4");
    singapore.book("albatross", "BOX5", "BOX5 is booked.");
    rotterdam.await_free("albatross", "11 of 12");
    cluster.await_rows(
        "SGSIN",
        "SELECT container FROM desk_booking WHERE port = 'SGSIN' ORDER BY 1",
        "BOX1\nBOX5\nBOX6",
    );
    cluster.await_rows("SGSIN", "SELECT count(*) FROM desk_berth WHERE is_open", "3");
    assert!(browser.fits_width(400));

    guide.follow_step(6);
    singapore.work_in_office("Acme", "pelican", "5 of 6");
    rotterdam.work_in_office("Brix", "petrel", "6 of 8");
    los_angeles.work_in_office("Cato", "gannet", "10 of 12");
    cluster.await_rows("SGSIN", "SELECT name FROM desk_customer ORDER BY 1", "Acme\nBrix\nCato");
    cluster.await_rows(
        "NLRTM",
        "SELECT container FROM desk_booking WHERE port = 'NLRTM' ORDER BY 1",
        "BOX4\nBOX8\nCATO",
    );

    guide.follow_step(7);
}

/// Kestrel has one free slot before and after.
fn fill_kestrel_and_free_a_slot(guide: &mut Guide, desk: &Desk) {
    desk.await_free("kestrel", "1 of 2");
    let race = format!("python3 manage.py shell -c \"import runpy; runpy.run_path('{TOOLS}/race_for_a_slot.py')\"");
    guide.run(&race).unwrap_or_else(|printed| panic!("{printed}"));
    desk.book("kestrel", "BOX2", "BOX2 is booked.");
    desk.book("kestrel", "BOX3", "Kestrel is full.");
    desk.press("//button[@value='BOX2']", "BOX2 is cancelled.");
    desk.await_free("kestrel", "1 of 2");
}

/// The reader's shell, in a folder that has the example's files.
struct Guide<'a> {
    shell: Child,
    cluster: &'a Cluster,
    /// Free ports, which stand in for the guide's 8000 to 8003. Each is held until its server is about to start.
    ports: [(u16, Option<TcpListener>); 4],
}

impl<'a> Guide<'a> {
    fn start(cluster: &'a Cluster, postgres: &Postgres) -> Self {
        for name in ["manage.py", "owners.sql", "one-port.toml", "three-ports.toml"] {
            symlink(format!("{EXAMPLE}/{name}"), cluster.path(name)).unwrap();
        }
        // So that the cluster stops with the test.
        symlink("tidemark-data", cluster.path("data")).unwrap();
        let mut shell = Command::new("bash");
        shell.current_dir(cluster.path("")).process_group(0).stdin(Stdio::piped()).stdout(Stdio::piped());
        shell.env("POSTGRES", postgres.dsn()).env("PYTHONPATH", format!("{TOOLS}/packages"));
        shell.env("PYTHONDONTWRITEBYTECODE", "1").env("PSQLRC", "/dev/null").env_remove("TIDEMARK_DIR");
        let ports = [(); 4].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let ports = ports.map(|listener| (listener.local_addr().unwrap().port(), Some(listener)));
        let mut guide = Self { shell: shell.spawn().unwrap(), cluster, ports };
        let (binary, test) = (env!("CARGO_BIN_EXE_tidemark"), std::process::id());
        let definitions = format!(
            "set -o pipefail; PATH={PROGRAMS}:$PATH
            tidemark() {{ [ $1 != up ] || set -- \"$@\" --memory 32 --stop-with {test}; '{binary}' \"$@\"; }}"
        );
        guide.run(&definitions).unwrap();
        guide
    }

    fn follow_step(&mut self, number: u32) {
        let step = GUIDE.split_once(&format!("\n## {number}. ")).unwrap().1;
        for line in step.split_once("```sh\n").unwrap().1.split_once("```").unwrap().0.lines() {
            let mut command = line.to_owned();
            for (in_guide, (port, listener)) in (8000..).zip(&mut self.ports) {
                if line.contains(&format!(" {in_guide} ")) {
                    command = line.replace(&in_guide.to_string(), &port.to_string());
                    *listener = None;
                }
            }
            // A busy machine may cause a passing refusal, and a reader would then try again.
            let is_final = |outcome: &Result<(), String>| outcome.is_ok() || !line.ends_with("open_port");
            eventually(|| self.run(&command), is_final).unwrap_or_else(|printed| panic!("{command}\n{printed}"));
        }
    }

    /// If the command fails, gives all that has been printed so far.
    fn run(&mut self, command: &str) -> Result<(), String> {
        writeln!(self.shell.stdin.as_mut().unwrap(), "{{ {command}\n}} </dev/null >>printed 2>&1; echo $?").unwrap();
        let status = BufReader::new(self.shell.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
        if status == "0" { Ok(()) } else { Err(std::fs::read_to_string(self.cluster.path("printed")).unwrap()) }
    }

    fn desk<'b>(&self, browser: &'b Browser, port_in_guide: usize) -> Desk<'b> {
        let address = format!("127.0.0.1:{}", self.ports[port_in_guide - 8000].0);
        let _ = eventually(|| std::net::TcpStream::connect(&address), Result::is_ok);
        Desk { browser, address: format!("http://{address}/") }
    }
}

impl Drop for Guide<'_> {
    fn drop(&mut self) {
        let _ = kill_process_group(Pid::from_child(&self.shell), Signal::KILL);
        let _ = self.shell.wait();
    }
}

/// One port's web page.
struct Desk<'a> {
    browser: &'a Browser,
    address: String,
}

impl Desk<'_> {
    #[track_caller]
    fn await_free(&self, ship: &str, slots: &str) {
        eventually(|| self.load(&format!("#{ship} p")), |texts| texts == &[format!("{slots} slots free")]);
    }

    #[track_caller]
    fn book(&self, ship: &str, container: &str, expected: &str) {
        self.submit(expected, || {
            self.browser.type_into(&format!("#{ship} input[name=container]"), container);
            self.browser.click(&format!("//article[@id='{ship}']//button[.='Book']"));
        });
    }

    /// Logs in, adds the `customer`, and books on another port's `ship`. The page that follows each must show it.
    #[track_caller]
    fn work_in_office(&self, customer: &str, ship: &str, slots_left: &str) {
        let office = Desk { browser: self.browser, address: format!("{}office", self.address) };
        let log_in = || {
            if !office.load("#login").is_empty() {
                self.browser.type_into("input[name=username]", "planner");
                self.browser.type_into("input[name=password]", "harbour");
                self.browser.click("//button[@id='login']");
            }
            eventually(|| self.browser.texts("article, [role=status], #summary"), |found| !found.is_empty());
            self.browser.texts("#customers")
        };
        eventually(log_in, |found| !found.is_empty());
        office.submit(&format!("{customer} is a customer."), || {
            self.browser.type_into("#customers input[name=name]", customer);
            self.browser.click("//button[.='Add']");
        });
        assert!(self.browser.texts("#customers li").iter().any(|it| it == customer));
        office.book(ship, customer, &format!("{} is booked.", customer.to_uppercase()));
        assert_eq!(self.browser.texts(&format!("#{ship} p")), [format!("{slots_left} slots free")]);
    }

    #[track_caller]
    fn press(&self, button: &str, expected: &str) {
        self.submit(expected, || self.browser.click(button));
    }

    /// Tries again only after the page that says that nothing was changed, which a busy machine may cause.
    #[track_caller]
    fn submit(&self, expected: &str, fill_in_and_send: impl Fn()) {
        let attempt = || {
            eventually(|| self.load("#berth, #customers"), |found| !found.is_empty());
            fill_in_and_send();
            let answer = eventually(|| self.browser.texts("[role=status], #summary"), |texts| !texts.is_empty());
            (answer.concat(), self.browser.texts("article p").concat().contains("Nothing was changed."))
        };
        let (answer, _) = eventually(attempt, |(answer, may_repeat)| answer == expected || !may_repeat);
        assert_eq!(answer, expected);
    }

    fn load(&self, selector: &str) -> Vec<String> {
        self.browser.open(&self.address);
        self.browser.texts(selector)
    }
}
