"""The endings whose accents change a word's stem, by language. journal/accents-and-stems.md has the method."""

# In Turkish, accents decide whether a stemmer sees most endings at all, so a text's words are tried with each.
GUESSED = {
    "turkish": """
        çe önce önde önden öne öte öteki öye öyle öyledir öyleydi öyleyim öyleyse öğle ükten üler üm ümden üme ümle
        ün ünce ünde ündeki ünden üne ünler ünlerin ünü ünün ürdüler üste üye üzdeki üze üçte üğü ğ ğa ğda ğdan ğde
        ğdu ğe ği ğidir ğim ğima ğimda ğimde ğimi ğimiz ğimizde ğimizi ğin ğina ğince ğinda ğindan ğinde ğinden ğine
        ğini ğinin ğiniz ğinizde ğinizi ğiyla ğiyle ğiz ğla ğlari ğmuş ğu ğudur ğum ğumda ğumdan ğumu ğumuz ğumuzu
        ğun ğuna ğunca ğunda ğundan ğunu ğunun ğunuz ğunuzu ğuz ğü ğümde ğün ğünde ğüne ğünü ş şilerin şim şin şina
        şinda şinde şinden şine şini şinin şiniz şiyle şlar şlardir şler şlerdir şsin ştir ştur şum şun şuna şunu
    """,
}

# Those that hardly any word has without the accents, so that a word which lacks them is also taken to mean them.
IMPLIED = {
    "catalan": """
        ió iós tícia èixer ístic òria
    """,
    "czech": """
        cím cům dím hám jím kám lům mím ním nímu tám tím tům vám vím yslím ách ého ích ího ých ým ělám řím ším žete
    """,
    "french": """
        lité oyé vité ère èrement ères ée ées
    """,
    "hungarian": """
        artó ató ból ején enként enő ető etők iről itől jtó ján kről ktől lről ltó olják pját rről sítő tják tját
        tről ttó ttól yről zítő árják épp éppen éről őben
    """,
    "irish": """
        anáil báil ceáil dáil gáil láil neáil ocáil páil rnáil ráil seáil sáil teáil táil í íocht íochta óideacha
        óidigh
    """,
    "lithuanian": """
        dėjo dėjų ienį kėjo kėjų kėlė lėjo lėmis mėjo nėmis nėms rėjo rėjų sėjo tėjo umėte čia čiai čiais čiame
        čiams čias čiasi čiau čiausiai čio čioje čios čiui čius čių ėja ėjai ėjas ėjau ėje ėjome ėjos ėjus ėjusi
        ėjęs ėti ėtojų ška škai škas škia škio škių škos škų ųjų žia žiai žiau žio žius žių
    """,
    "polish": """
        adał adzić alić awał awić awił awiła azić brać cać cić cił ciła dać dała dzieć erać gać grać hać hał hodzić
        iać iałem iące ją jąc jąca jące jący kać lił mać mał nał nałem nił niła nąć obić obił onić ował owała owałem
        owił pać pić pił rał rała sać sał sić sił siła stał słać tać wać zać zał zała załem ział ziała ził ziła
        ziłem ząca zące zący ów ącego ącej ących ącym łam łał łby łbym ło łoby ły ś ście śmy
    """,
    "portuguese": """
        dência gência iência tência áveis ável ância ão ções ências ível
    """,
    "romanian": """
        ația ație ației ații ațiile că eți eții iește itară iți iții lară lație nară nește ntară rește sește ză ând
        ându ști țiilor țiuni
    """,
    "spanish": """
        dería dría erían ibió ndía nían ogía omía onía ríamos tería tía uió uía éis
    """,
    "swedish": """
        löst
    """,
}

# Frequent words that would be no words with a guessed ending, and would then get the stem of an unrelated word.
NEVER_ACCENTED = {
    "turkish": """
        analiz antik aziz bina dahi ege haydi kadir kesin kore parti romantik sanayi sinema takdir vakti
    """,
}
