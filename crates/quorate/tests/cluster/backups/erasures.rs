//! `quorate erase`, and what a backup says of it.

use super::{Desk, now};

const DELETED: &str =
    "quorate query --project mail \"SELECT * FROM __deleted__ WHERE __key__ HAS ANCESTOR KEY(User, 'ada')\"";

/// Bug 6052.
#[test]
fn an_erased_user_leaves_no_key_and_a_restore_names_her() {
    let desk = Desk::new();
    let (_server, url) = (desk.serve(""), desk.url());
    for (project, key) in [("mail", "User/ada"), ("mail", "User/bob"), ("other", "User/ada")] {
        desk.run(&format!("for key in {key} {key}/Contact/carol {key}/Contact/dave; do quorate put --project {project} $key; done"));
    }
    desk.run(&format!("quorate delete --project mail User/ada/Contact/dave && quorate backup start --to {url} && quorate backup wait"));
    assert!(desk.run(DELETED).contains("dave"));
    let before = now();

    assert!(
        desk.try_run("quorate erase --project mail User/bob User/ada/Contact/carol")
            .unwrap_err()
            .contains("not the root")
    );
    assert!(desk.run("quorate erase --project mail --json User/ada").contains(r#""deleted":2"#));
    assert!(!desk.run(DELETED).contains("Contact"));
    let left = |project| desk.run(&format!("quorate export --project {project}")).lines().count();
    assert_eq!(["mail", "other"].map(left), [3, 3]);

    desk.run("quorate delete --project other --recursive User/ada && quorate backup wait");
    assert!(!desk.run(&DELETED.replace("mail", "other")).contains("Contact"));
    let erased = desk.run(&format!("quorate backup erasures --since {before}"));
    let erased = Vec::from_iter(erased.lines().filter_map(|line| Some(line.split_once("  ")?.1)));
    assert_eq!(erased, ["--project mail User/ada", "--project other User/ada"]);
    let restore = format!("quorate restore --project mail --from {url} --time {before} --group");
    let is_named = |user| desk.run(&format!("{restore} User/{user} 2>&1")).contains("was erased at");
    assert_eq!(["ada", "bob"].map(is_named), [true, false]);
}
