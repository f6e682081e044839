// ctl WARM SECONDS ROUNDS case... ; a case is k=v,k=v
use std::collections::*;
use std::os::unix::fs::FileExt;
use std::time::Duration;
extern "C" {
    fn clock_gettime(c: i32, t: *mut [i64; 2]) -> i32;
    fn syscall(n: i64, ...) -> i64;
}
fn now() -> u64 {
    let mut t = [0; 2];
    unsafe { clock_gettime(7, &mut t) };
    t[0] as u64 * 1000000 + t[1] as u64 / 1000
}
fn sl(s: f64) {
    std::thread::sleep(Duration::from_secs_f64(s))
}
fn pc(v: &mut Vec<i64>, p: f64) -> f64 {
    if v.is_empty() {
        return 0.;
    }
    v.sort();
    v[((v.len() - 1) as f64 * p) as usize] as f64 / 1000.
}
#[repr(C)]
struct Attr {
    size: u32,
    policy: u32,
    flags: u64,
    nice: i32,
    prio: u32,
    runtime: u64,
    d: u64,
    p: u64,
}
fn main() {
    let dir = std::env::var("PROBE").unwrap();
    let a: Vec<String> = std::env::args().collect();
    let v: u32 = std::env::var("V").map_or(2, |v| v.parse().unwrap());
    let (warm, secs, rounds): (f64, f64, usize) = (a[1].parse().unwrap(), a[2].parse().unwrap(), a[3].parse().unwrap());
    let cases = &a[4..];
    let k = std::fs::File::options().read(true).write(true).create(true).open(format!("{dir}/knobs")).unwrap();
    k.set_len(512).unwrap();
    let set = |n: u64, v: u64| k.write_all_at(&v.to_le_bytes(), n * 8).unwrap();
    let t = now();
    loop {
        let mut b = [0; 8];
        k.read_exact_at(&mut b, 62 * 8).unwrap();
        if b != [0; 8] {
            break;
        }
        if now() - t > 100_000_000 {
            return;
        }
        sl(0.05)
    }
    let offs = std::sync::Arc::new(std::sync::Mutex::new(vec![]));
    let o2 = offs.clone();
    std::thread::spawn(move || loop {
        let mut t = [0; 2];
        unsafe { clock_gettime(0, &mut t) };
        let n = now();
        o2.lock().unwrap().push((n, t[0] as u64 * 1000000 + t[1] as u64 / 1000 - n));
        sl(0.01)
    });
    sl(warm - 0.3);
    set(63, 1);
    sl(0.3);
    let pids: Vec<u64> =
        std::fs::read_dir(&dir).unwrap().filter_map(|e| e.unwrap().file_name().to_str()?.parse().ok()).collect();
    let head = |p: u64| {
        let f = std::fs::File::open(format!("{dir}/{p}")).unwrap();
        let mut b = [0; 16];
        f.read_exact_at(&mut b, 0).unwrap();
        (u64::from_le_bytes(b[..8].try_into().unwrap()), u64::from_le_bytes(b[8..].try_into().unwrap()), f)
    };
    let mut th = vec![];
    for &p in &pids {
        let id = head(p).1;
        for e in std::fs::read_dir(format!("/proc/{p}/task")).into_iter().flatten() {
            let e = e.unwrap();
            let tid: u64 = e.file_name().to_str().unwrap().parse().unwrap();
            let c = std::fs::read_to_string(e.path().join("comm")).unwrap_or_default();
            let kind = if id == 0 {
                3
            } else {
                match c.trim() {
                    "core" => 0,
                    "log" => 1,
                    "client" => 2,
                    _ => 4,
                }
            };
            th.push((kind, tid, e.path().join("schedstat"), id));
        }
    }
    let stat = || {
        let mut s = [[0i64; 3]; 5];
        for (k, _, p, _) in &th {
            for (i, x) in std::fs::read_to_string(p).unwrap_or_default().split_whitespace().enumerate() {
                s[*k][i] += x.parse::<i64>().unwrap()
            }
        }
        s
    };
    let cpu = || -> Vec<Vec<i64>> {
        std::fs::read_to_string("/proc/stat")
            .unwrap()
            .lines()
            .filter(|l| l.starts_with("cpu"))
            .map(|l| l.split_whitespace().skip(1).map(|x| x.parse().unwrap()).collect())
            .collect()
    };
    let mut cs = vec![vec![vec![0i64; 10]; 33]; cases.len()];
    let names = ["gap", "norest", "thrift", "hedge", "pipe", "nodisk", "nobusy", "nocrowd", "norounds"];
    let mut lastpin = 0;
    let used = |p: &std::path::PathBuf| {
        std::fs::read_to_string(p).unwrap_or_default().split(' ').next().unwrap().parse::<f64>().unwrap_or(0.)
    };
    let u0: Vec<f64> = th.iter().map(|t| used(&t.2)).collect();
    sl(0.4);
    let us: Vec<f64> = th.iter().zip(u0).map(|(t, u)| if t.0 < 3 { used(&t.2) - u } else { 0. }).collect();
    let mut wins = vec![];
    let mut st = vec![([[0i64; 3]; 5], 0u64); cases.len()];
    let mut touched = false;
    for _ in 0..rounds {
        for (ci, c) in cases.iter().enumerate() {
            let mut kn = [0u64; 40];
            let mut pin = 0;
            let (mut slice, mut fifo, mut nice) = (0, 0, 0);
            for kv in format!("{},{c}", std::env::var("B").unwrap_or("-".into())).split(',') {
                let (n, x) = kv.split_once('=').unwrap_or((kv, "1"));
                let x: u64 = x.parse().unwrap();
                match n {
                    "slice" => slice = x,
                    "fifo" => fifo = x,
                    "pin" => pin = x,
                    "nice" => nice = x,
                    "-" => {}
                    _ => kn[names.iter().position(|m| *m == n).unwrap_or_else(|| n[1..].parse().unwrap())] = x,
                }
            }
            for (i, x) in kn.iter().enumerate() {
                set(i as u64, *x)
            }
            if touched || slice + fifo + nice > 0 {
                for &(k, tid, _, _) in &th {
                    if k < 3 || k == 3 {
                        let f = fifo == 1;
                        let at = Attr {
                            size: 48,
                            policy: if fifo == 3 {
                                if k < 3 {
                                    3
                                } else {
                                    0
                                }
                            } else {
                                f as u32
                            },
                            flags: 0,
                            nice: if f || nice == 2 || k == 3 {
                                0
                            } else if nice == 15 {
                                if k < 2 {
                                    -15
                                } else {
                                    0
                                }
                            } else if k < 2 && nice > 5 {
                                -(nice as i32)
                            } else {
                                -5
                            },
                            prio: f as u32,
                            runtime: if k < 3 { slice * 1000 } else { 0 },
                            d: 0,
                            p: 0,
                        };
                        unsafe { syscall(314, tid, &at, 0) };
                    }
                }
            }
            touched = slice + fifo + nice > 0;
            if pin != lastpin {
                lastpin = pin;
                let grp = |i: usize| {
                    let t = &th[i];
                    match pin {
                        1 | 2 => t.3 >> 8,
                        4 => t.1,
                        _ => t.3,
                    }
                };
                let mut g: BTreeMap<u64, f64> = BTreeMap::new();
                for i in 0..th.len() {
                    if th[i].0 < 3 {
                        *g.entry(grp(i)).or_default() += us[i]
                    }
                }
                let tot: f64 = us.iter().sum();
                let mut mask: HashMap<u64, u64> = HashMap::new();
                if pin <= 2 {
                    let mut at = 0.;
                    for (k, v) in &g {
                        let to = at + v / tot * 27.;
                        let (a, b) = ((at as f64).round() as u64, (to as f64).round() as u64);
                        mask.insert(*k, (a.min(26)..b.max(a.min(26) + 1)).map(|c| 16u64 << c).sum());
                        at = to
                    }
                } else {
                    let mut l = [0f64; 27];
                    let mut o: Vec<_> = g.iter().collect();
                    o.sort_by(|a, b| b.1.total_cmp(a.1));
                    for (k, v) in o {
                        let c = (0..27).min_by(|a, b| l[*a].total_cmp(&l[*b])).unwrap();
                        l[c] += v;
                        mask.insert(*k, 16 << c);
                    }
                }
                let mut w = 0;
                for i in 0..th.len() {
                    let t = &th[i];
                    let m: u64 = match (pin, t.0) {
                        (0, _) | (2, 3) => 0xffffffff,
                        (_, 3) => {
                            if pids.contains(&t.1) {
                                w += 1;
                                1 << (w % 4)
                            } else {
                                15
                            }
                        }
                        (3, _) | (_, 4) => 0xfffffff0,
                        _ => mask[&grp(i)],
                    };
                    unsafe { syscall(203, t.1, 8u64, &m) };
                }
            }
            sl(0.15);
            let u0 = now();
            let s0 = stat();
            let c0 = cpu();
            sl(0.02);
            let t0 = now();
            sl(secs);
            let t1 = now();
            sl(0.02);
            let u1 = now();
            let s1 = stat();
            let c1 = cpu();
            for i in 0..33 {
                for j in 0..8 {
                    cs[ci][i][j] += c1[i][j] - c0[i][j]
                }
            }
            wins.push((t0, t1, ci));
            for k in 0..5 {
                for i in 0..3 {
                    st[ci].0[k][i] += s1[k][i] - s0[k][i]
                }
            }
            st[ci].1 += u1 - u0;
        }
    }
    sl(0.6);
    set(63, 0);
    for i in 0..40 {
        set(i, 0)
    }
    let offs: Vec<(u64, u64)> = offs.lock().unwrap().clone();
    let wall = |t: u64| t + offs[offs.partition_point(|o| o.0 < t).min(offs.len() - 1)].1;
    let case = |t: u64| wins.iter().find(|w| w.0 <= t && t < w.1).map(|w| w.2);
    let n = cases.len();
    let mut sub: HashMap<(u64, u64), Vec<(u64, u64, u64, u64)>> = HashMap::new();
    let mut m: HashMap<(u8, u64, u64), (u64, u64)> = HashMap::new();
    let mut ap: HashMap<u64, Vec<(u64, u64)>> = HashMap::new();
    let mut lg: HashMap<u64, Vec<(u64, u64, u64)>> = HashMap::new();
    let mut books = vec![];
    let mut quotes = vec![vec![]; n];
    let mut syncs = vec![vec![]; n];
    let mut entries = vec![0; n];
    let mut late = vec![vec![]; n];
    let mut wi = vec![(0u64, 1u64); n];
    let mut act: Vec<Vec<(u64, u64, bool)>> = vec![vec![]; n];
    let mut bk: Vec<Vec<(u64, i64)>> = vec![vec![]; n];
    let mut qs: Vec<Vec<u64>> = vec![vec![]; n];
    let mut ph = vec![[[0u64; 10]; 3]; n];
    let mut busy = vec![0u64; n];
    for &p in &pids {
        let (c, id, f) = head(p);
        let c = (c as usize).min((1 << 22) - 1);
        let mut b = vec![0u8; c * 32];
        f.read_exact_at(&mut b, 32).unwrap();
        let site = id >> 8 & 0xffffffff;
        let leader = b.chunks(32).any(|r| r[0] == b'E');
        let mut aw = vec![0; n];
        for r in b.chunks(32) {
            let w = |i: usize| u64::from_le_bytes(r[i * 8..i * 8 + 8].try_into().unwrap());
            let (k, t, a, b, c) = (r[0], w(0) >> 8, w(1), w(2), w(3));
            match k {
                b'S' => sub.entry((site, b)).or_default().push((t, id, a, c)),
                b'O' | b'G' => {
                    m.insert((k, id, a), (t, b));
                }
                b'R' | b'C' => {
                    m.insert((k, id & !255 | a, b), (t, c));
                }
                b'E' | b'K' => {
                    m.insert((k, site, a), (t, id));
                    if k == b'E' {
                        if let Some(c) = case(t) {
                            entries[c] += 1
                        }
                    }
                }
                b'A' => ap.entry(id).or_default().push((a, t)),
                b'L' => {
                    if a > 0 {
                        lg.entry(id).or_default().push((a, b, t));
                    }
                    if let Some(c) = case(t) {
                        syncs[c].push((t - b) as i64)
                    }
                }
                b'W' => {
                    if let Some(c) = case(t) {
                        wi[c].0 += a;
                        wi[c].1 += 1
                    }
                }
                b'B' => books.push((a, t - c, b, t)),
                b'Q' => {
                    if let Some(i) = case(t - c) {
                        qs[i].push(wall(t));
                        quotes[i].push(c as i64)
                    }
                }
                b'T' => {
                    if let Some(i) = case(t) {
                        let p: Vec<u64> =
                            (0..8).map(|j| (if j < 4 { b } else { c }) >> (16 * (j % 4)) & 65535).collect();
                        let s: u64 = p.iter().sum();
                        aw[i] += s;
                        act[i].push((wall(t - s / 2), a & 0xffffffff, leader));
                        if a >> 32 > 0 {
                            late[i].push((a >> 32) as i64)
                        }
                        for g in [leader as usize, 2] {
                            if g == 2 && !(leader && s > 1000) {
                                continue;
                            }
                            for j in 0..8 {
                                ph[i][g][j] += p[j]
                            }
                            ph[i][g][8] += a & 0xffffffff;
                            ph[i][g][9] += 1
                        }
                    }
                }
                _ => {}
            }
        }
        for i in 0..n {
            busy[i] = busy[i].max(aw[i])
        }
    }
    let mut rows: Vec<Vec<(i64, Vec<i64>, u64)>> = vec![vec![]; n];
    let mut all = vec![vec![]; n];
    for (key, sch, beg, end) in books {
        let Some(ci) = case(sch) else { continue };
        all[ci].push((end - sch) as i64);
        bk[ci].push((wall(sch), (end - sch) as i64));
        let site = key >> 32;
        let r = (|| {
            let &(s, id, tk, pre) = sub.get(&(site, key & 0xffffffff))?.iter().find(|s| s.0 >= beg && s.0 <= end)?;
            let (g, seq) = *m.get(&(b'G', id, tk))?;
            let (r, pf) = *m.get(&(b'R', id, seq))?;
            let (c, ix) = *m.get(&(b'C', id, seq))?;
            let e = m.get(&(b'E', site, ix))?.0;
            let k = m.get(&(b'K', site, ix))?.0;
            let v = ap.get(&id)?;
            let a = v.get(v.partition_point(|x| x.0 < ix))?.1;
            let o = m.get(&(b'O', id, tk))?.0;
            let mut l: Vec<_> = (0..3)
                .filter_map(|mm| {
                    let v = lg.get(&(id & !255 | mm))?;
                    v.get(v.partition_point(|x| x.0 < ix)).copied()
                })
                .collect();
            l.sort_by_key(|x| x.2);
            let l = l.get(1)?;
            let ts = [sch, beg, s - pre, s, g, r, c, e, l.1, l.2, k, a, o, end];
            Some((ts.windows(2).map(|w| w[1] as i64 - w[0] as i64).collect::<Vec<_>>(), pf))
        })();
        if let Some((r, pf)) = r {
            rows[ci].push(((end - sch) as i64, r, pf))
        }
    }
    // stages: bench in sess mail fwd run seal todisk sync ack apply wake out
    for ci in 0..n {
        let s = secs * rounds as f64;
        let r = &mut rows[ci];
        r.sort();
        let l = r.len();
        let u = st[ci].1 as f64;
        println!(
            "[{}] {:.2}/{:.1}/{:.1} q{:.1} e{:.0} s{:.0}:{:.2}/{:.1} top{:.0}% pf{}% c{:.1}",
            cases[ci],
            pc(&mut all[ci], 0.5),
            pc(&mut all[ci], 0.99),
            pc(&mut all[ci], 0.999),
            pc(&mut quotes[ci], 0.99),
            entries[ci] as f64 / s,
            syncs[ci].len() as f64 / s,
            pc(&mut syncs[ci], 0.5),
            pc(&mut syncs[ci], 0.99),
            busy[ci] as f64 / s / 1e4,
            r.iter().map(|x| x.2).sum::<u64>() * 100 / l.max(1) as u64,
            [0, 1, 2, 4].iter().map(|&k| st[ci].0[k][0]).sum::<i64>() as f64 / u / 1e3
        );
        {
            let c = &cs[ci];
            let f = |x: i64| x as f64 * 1e4 / u;
            print!(
                "w{} id{:.0} st{:.1} {}",
                wi[ci].0 * 100 / wi[ci].1,
                f(c[0][3] + c[0][4]),
                f(c[0][7]),
                if v == 9 {
                    c[1..].iter().map(|x| ((f(x[3] + x[4]) * 10.) as i64).min(9).to_string()).collect::<String>()
                } else {
                    String::new()
                }
            );
        }
        if cases[ci].contains("k39") {
            let mut best = (0., 0u64);
            let mut ms: BTreeMap<u64, f64> = BTreeMap::new();
            for a in &act[ci] {
                if a.2 {
                    *ms.entry(a.0 / 1000).or_default() += a.1 as f64
                }
            }
            let ms: Vec<_> = ms.into_iter().collect();
            for p in (80000..170000u64).step_by(1000) {
                let mut h = [0f64; 64];
                for a in &ms {
                    h[(a.0 * 1000 % p * 64 / p) as usize] += a.1
                }
                let m = h.iter().sum::<f64>() / 64.;
                let v = h.iter().map(|x| (x / m - 1.).powi(2)).sum::<f64>();
                if v > best.0 {
                    best = (v, p)
                }
            }
            let p = best.1;
            let w = std::env::var("W").map_or(4, |v| v.parse().unwrap());
            let w: u64 = w;
            let nb = (p / 1000 / w) as usize;
            let b = |t: u64| (t % p * nb as u64 / p) as usize;
            let per = s * 1e6 / nb as f64;
            let ch = |x: f64| char::from_digit((x.round() as u32).min(35), 36).unwrap();
            print!("P{p}");
            for l in [true, false] {
                let mut h = vec![0f64; nb];
                for a in &act[ci] {
                    if a.2 == l {
                        h[b(a.0)] += a.1 as f64
                    }
                }
                print!(" {}:{}", if l { "L" } else { "F" }, h.iter().map(|x| ch(x / per * 2.)).collect::<String>());
            }
            let mut h = vec![0f64; nb];
            for t in &qs[ci] {
                h[b(*t)] += 1.
            }
            print!(" Q:{}", h.iter().map(|x| ch(x * nb as f64 * 5. / qs[ci].len() as f64)).collect::<String>());
            let mut h = vec![vec![]; nb];
            for x in &bk[ci] {
                h[b(x.0)].push(x.1)
            }
            for q in [0.5, 0.99] {
                print!(" {q}:{}", h.iter_mut().map(|x| ch(pc(x, q))).collect::<String>());
            }
            let lim = (pc(&mut all[ci], 0.99) * 1000.) as i64;
            let mut g: HashMap<u64, usize> = HashMap::new();
            for x in &bk[ci] {
                if x.1 > lim {
                    *g.entry(x.0 / 20000).or_default() += 1
                }
            }
            let mut g: Vec<_> = g.into_values().collect();
            g.sort();
            g.reverse();
            println!(" slow{} in{} {:?}", g.iter().sum::<usize>(), g.len(), &g[..g.len().min(4)]);
        }
        if v < 1 || l == 0 {
            continue;
        }
        let mean = |x: &[(i64, Vec<i64>, u64)]| {
            (0..13)
                .map(|j| (x.iter().map(|r| r.1[j]).sum::<i64>() / x.len().max(1) as i64 / 10).to_string())
                .collect::<Vec<_>>()
                .join(" ")
        };
        println!("m {}|t {}", mean(&r[l / 4..l * 3 / 4]), mean(&r[l * 980 / 1000..l * 997 / 1000]));
        if v < 2 {
            continue;
        }
        println!(
            "{} tl{:.1}",
            st[ci]
                .0
                .iter()
                .map(|k| format!(
                    "{:.1}/{:.1}/{:.0}",
                    k[0] as f64 / u / 1e3,
                    k[1] as f64 / u / 1e3,
                    k[2] as f64 / u * 1e3
                ))
                .collect::<Vec<_>>()
                .join(" "),
            pc(&mut late[ci], 0.99)
        );
        if v < 3 {
            continue;
        }
        println!(
            "{}",
            ph[ci]
                .iter()
                .zip(["F", "L", "long"])
                .map(|(p, n)| format!(
                    "{n}{:.0}:{}",
                    p[9] as f64 / s,
                    p[..9].iter().map(|x| (x / p[9].max(1)).to_string()).collect::<Vec<_>>().join(" ")
                ))
                .collect::<Vec<_>>()
                .join("|")
        );
    }
}
