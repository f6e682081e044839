//! Reads and writes the settings that say how long change feeds are kept.

use std::fmt::{self, Formatter};
use std::time::Duration;

use tidemark_base::FeedSettings;
use toml::Value;

use crate::backup::read_time;

pub(crate) const KEYS: [&str; 3] = ["feed_keep", "feed_mib", "slot_mib"];

/// `key` is one of the [`KEYS`].
pub(crate) fn read(key: &str, value: &Value, settings: &mut FeedSettings) -> Result<(), String> {
    let mib = |least: u32| {
        let mib = value.as_integer().and_then(|it| u32::try_from(it).ok()).filter(|&it| it >= least);
        mib.ok_or_else(|| format!("setting `{key}` must be a whole number of mebibytes, {least} or more"))
    };
    match key {
        "feed_mib" => settings.mib = Some(mib(1)?),
        "slot_mib" => settings.slot_mib = Some(mib(0)?),
        _ => {
            let time = value.as_str().and_then(read_time).filter(|&it| it >= Duration::from_secs(1));
            settings.keep =
                Some(time.ok_or("setting `feed_keep` must be a second or more, such as \"90s\" or \"6h\"")?);
        }
    }
    Ok(())
}

pub(crate) fn write(out: &mut Formatter<'_>, settings: &FeedSettings) -> fmt::Result {
    settings.keep.iter().try_for_each(|time| writeln!(out, "feed_keep = \"{}ms\"", time.as_millis()))?;
    settings.mib.iter().try_for_each(|mib| writeln!(out, "feed_mib = {mib}"))?;
    settings.slot_mib.iter().try_for_each(|mib| writeln!(out, "slot_mib = {mib}"))
}

#[cfg(test)]
mod tests {
    use crate::Cluster;

    #[test]
    fn the_settings_are_written_back_and_mistakes_are_named() {
        let parse = |lines: &str| Cluster::parse(&format!("[sites]\nA = 1\n[settings]\n{lines}"));
        let cluster = parse("feed_keep = \"6h\"\nfeed_mib = 2\nslot_mib = 0\nscope = 'own'").unwrap();
        let feeds = cluster.settings.feeds.unwrap();
        assert_eq!((feeds.keep.unwrap().as_secs(), feeds.mib, feeds.slot_mib), (6 * 3600, Some(2), Some(0)));
        assert_eq!(Cluster::parse(&cluster.to_toml()).unwrap().settings, cluster.settings);
        for wrong in ["feed_keep = 5", "feed_keep = \"10ms\"", "feed_mib = 0", "slot_mib = -1", "slot_mib = \"1\""] {
            assert!(parse(wrong).unwrap_err().to_string().contains("must be"), "{wrong}");
        }
    }
}
